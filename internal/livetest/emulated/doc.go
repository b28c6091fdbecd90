// Package emulated runs the programs for Windows under Wine, and those for 32-bit ARM under QEMU: `make emulated`.
package emulated
