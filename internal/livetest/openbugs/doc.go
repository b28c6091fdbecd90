// Package openbugs shows open bugs on real processes. Each has a script in scripts/, which is expected to fail.
// `make open-bugs` installs what the scripts need, and runs them.
package openbugs
