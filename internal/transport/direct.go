package transport

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/datagram"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/quorum"
)

// This file sends the frames that core.Direct allows as datagrams, to peers with which there is no connection.

// unproved stands for the host of all datagrams whose source may be forged, so that no real host can be made to pay for them.
var unproved = quota.HostOf("0.0.0.0:0")

// tryDirect reports whether a frame is on its way as a datagram. It is called with the lock held.
func (t *Transport) tryDirect(to chain.Contact, frame []byte) bool {
	if noDirect || t.udp.socket == nil || datagram.Overhead+len(frame) > datagram.MaxBytes {
		return false
	}
	allowed, opens := core.Direct(frame)
	if !allowed {
		return false
	}
	if to.Endpoint == "" {
		heard, _ := t.udp.post.Heard(to.Key)
		return heard.IsValid() && t.post(to, heard, frame, false)
	}
	if address, err := netip.ParseAddrPort(to.Endpoint); err == nil {
		return t.post(to, address, frame, opens)
	}
	if t.udp.lookups >= t.limits.dials/4 {
		return false
	}
	t.udp.lookups++
	go func() {
		address, ok := lookUp(t.ctx, to.Endpoint)
		t.mu.Lock()
		if t.udp.lookups--; ok && t.post(to, address, frame, opens) {
			t.mu.Unlock()
		} else {
			t.overTLS(to, frame)
		}
	}()
	return true
}

// lookUp finds an endpoint that has a name.
func lookUp(ctx context.Context, endpoint string) (netip.AddrPort, bool) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	name, service, _ := net.SplitHostPort(endpoint) // without a name, nothing is found
	port, err := strconv.ParseUint(service, 10, 16)
	if found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name); err == nil && len(found) > 0 {
		return netip.AddrPortFrom(found[0].Unmap(), uint16(port)), true
	}
	return netip.AddrPort{}, false
}

// post sends a datagram if it may, and sends its frame again over TLS unless that is acknowledged.
func (t *Transport) post(to chain.Contact, address netip.AddrPort, frame []byte, opens bool) bool {
	sealed, id := t.udp.post.Seal(time.Now(), to.Key, address, frame, opens)
	if sealed == nil {
		return false
	}
	t.sendDatagram(sealed, address)
	time.AfterFunc(t.limits.resend, func() {
		t.mu.Lock()
		if frame, lost := t.udp.post.Expire(id); lost {
			t.overTLS(to, frame)
		} else {
			t.mu.Unlock()
		}
	})
	return true
}

func (t *Transport) sendDatagram(sealed []byte, to netip.AddrPort) {
	t.udp.socket.Send(sealed, to)
	t.sent.Add(uint64(len(sealed)))
}

// takeDirect takes a datagram. One that is not acknowledged comes again over TLS, where it is charged to its true host.
func (t *Transport) takeDirect(sealed []byte, from netip.AddrPort) {
	now := time.Now()
	t.mu.Lock()
	letter, ok := t.udp.post.Open(now, sealed, from)
	if ok {
		ok, _ = core.Direct(letter.Frame)
		ok = ok && t.udp.paused.Wait(now, t.hostOf(letter.From)) == 0
	}
	if ok {
		t.sendDatagram(letter.Ack, from)
	}
	t.mu.Unlock()
	if ok {
		t.deliver(letter.From, letter.Frame, &t.udp.socket.Arrivals)
	}
}

// hostOf returns where a peer is known to be. It is called with the lock held.
func (t *Transport) hostOf(key quorum.PublicKey) quota.Host {
	p := t.peers[key]
	if p != nil && p.conn != nil {
		return p.host
	}
	switch heard, proved := t.udp.post.Heard(key); {
	case !heard.IsValid() && p != nil:
		return p.host
	case !heard.IsValid() || heard.Addr() == t.udp.own && t.udp.own.IsLoopback():
		return quota.Host{}
	case proved:
		return quota.HostOf(heard.String())
	}
	return unproved
}
