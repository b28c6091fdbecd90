// Package quota charges what a node holds and does to whoever asked for it.
//
// Keys cost nothing, so accounts go by the one thing that a stranger cannot
// make up, which is its IP address: the Host. A Pool shares out memory, and
// when it is full the largest holder makes room. A Meter shares out time, and
// says how long a host that has had too much must wait.
//
// Work is counted from a list of prices, and never from a clock, so a busy
// machine does not make honest hosts look greedy, and a test can count it exactly.
// Nothing here does I/O or depends on the order of a map, and nothing is safe for concurrent use.
package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

// siteBits of an IPv6 address name its host, since one subscriber commonly gets that many for nothing.
const siteBits = 48

// Host is where a client or a peer connects from. The zero Host is the node's own
// machine, which may be a proxy for everyone, and so is never made to wait.
type Host struct{ prefix netip.Prefix }

// HostOf returns the host of a remote address such as "192.0.2.1:7420". Of the loopback
// addresses, only the one that programs use unless they ask for another counts as the node's own.
func HostOf(remote string) Host {
	parsed, err := netip.ParseAddrPort(remote)
	addr := parsed.Addr().Unmap().WithZone("")
	if err != nil || addr == netip.AddrFrom4([4]byte{127, 0, 0, 1}) || addr == netip.IPv6Loopback() {
		return Host{}
	}
	return Host{netip.PrefixFrom(addr, min(addr.BitLen(), siteBits)).Masked()}
}

// Address returns a remote address whose host is h.
func (h Host) Address() string {
	if h.Local() {
		return "127.0.0.1:0"
	}
	return netip.AddrPortFrom(h.prefix.Addr(), 0).String()
}

// Local reports whether h is the node's own machine.
func (h Host) Local() bool { return h == Host{} }

// Hash stands for a host where only equality matters.
func (h Host) Hash() uint64 {
	bytes := h.prefix.Addr().As16()
	sum := sha256.Sum256(bytes[:])
	return binary.BigEndian.Uint64(sum[:])
}

// The prices of work, each about the CPU time that it takes.
const (
	Call      = 200 * time.Microsecond // taking a call over HTTP, and answering it
	Signature = 60 * time.Microsecond  // checking one
	Lookup    = 10 * time.Microsecond  // reading one record, or one piece from a socket
	Byte      = 20 * time.Nanosecond   // decoding and hashing it, or encoding and sending it
)

// Bytes is the price of so many bytes.
func Bytes(n int) time.Duration { return time.Duration(n) * Byte }

// Charge is work that a host has caused. If it is negative, the work has turned out to be useful, and is given back.
type Charge struct {
	Host Host
	Work time.Duration
	Call uint64 // the ID of the call whose turn it was, if any
}
