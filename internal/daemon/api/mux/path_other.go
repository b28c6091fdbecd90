//go:build !linux

package mux

import "net"

// retransmits is unknown here, so only its silence ends a dead connection.
func retransmits(net.Conn) int { return 0 }
