// Package inward tells the addresses that only this machine and its own network can reach. What listens there may
// trust whoever connects, so on a public network nobody is to dial one on another node's word.
package inward

import (
	"errors"
	"net/netip"
)

// ErrRefused is why such a dial fails.
var ErrRefused = errors.New("the network is public, so a private address is dialled only if it is given")

// carriers is the range that providers use behind a NAT of their own (RFC 6598).
var carriers = netip.MustParsePrefix("100.64.0.0/10")

// Addr reports whether an IP address is a private, loopback or link-local one, or none that a host can have.
func Addr(ip netip.Addr) bool {
	ip = ip.Unmap()
	return ip.IsPrivate() || !ip.IsGlobalUnicast() || carriers.Contains(ip)
}

// Dial reports the same of what a net.Dialer gives its Control. That is after any name has been looked up, so none gets round it.
func Dial(address string) bool {
	to, err := netip.ParseAddrPort(address)
	return err != nil || Addr(to.Addr())
}
