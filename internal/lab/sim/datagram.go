package sim

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/datagram"
	"github.com/lanternet/lanternet/internal/lab/cost"
)

// This file carries frames between nodes that have no connection, as the transport does and with the same datagram.Post.

// BlockUDP drops all datagrams to and from a node.
func (n *Node) BlockUDP() { n.noUDP = true }

// address is where a node's datagrams come from.
func (n *Node) address() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, 10<<24+uint32(n.index)))), 1)
}

func (w *World) nodeOf(address netip.AddrPort) *Node {
	return w.nodes[binary.BigEndian.Uint32(address.Addr().AsSlice())-10<<24]
}

// usePost lets a process use its post, which few ever need, and charges for that. An agreement of keys takes about as long as a check.
func (n *Node) usePost(use func(*datagram.Post)) {
	if n.post == nil {
		n.post = datagram.New(n.secret, "")
	}
	before := n.post.Agreements
	use(n.post)
	n.owed[cost.Check] += int64(n.post.Agreements - before)
}

// heard returns the node from which the last datagram under a frame's key came, or nil.
func (n *Node) heard(send core.Send) *Node {
	if n.post != nil {
		if from, _ := n.post.Heard(send.To.Key); from.IsValid() {
			return n.w.nodeOf(from)
		}
	}
	return nil
}

// sendDatagram reports whether a frame has gone as one. It goes again on a connection unless it is acknowledged.
func (n *Node) sendDatagram(send core.Send) bool {
	if datagram.Overhead+len(send.Data) > datagram.MaxBytes {
		return false
	}
	allowed, opens := core.Direct(send.Data)
	to := n.listener(send.To)
	if send.To.Endpoint == "" {
		to, opens = n.heard(send), false
	}
	if !allowed || to == nil {
		return false
	}
	h, p := n.host, n.process
	var sealed []byte
	var id datagram.ID
	n.usePost(func(post *datagram.Post) {
		sealed, id = post.Seal(n.now(), send.To.Key, to.address(), send.Data, opens)
	})
	if sealed == nil {
		return false
	}
	h.figures.Datagrams++
	h.countSent(send.Data)
	n.carry(sealed, to)
	h.after(datagram.Patience, func() {
		if _, lost := p.post.Expire(id); lost && n.process == p {
			n.overTLS(send)
		}
	})
	return true
}

// carry takes a datagram through the weather.
func (n *Node) carry(sealed []byte, to *Node) {
	h, weather := n.host, n.w.weather
	if n.noUDP || to.noUDP || h.dice.chance(weather.Loss) {
		return
	}
	at := h.now + h.latency(n.place, to.place)
	if h.dice.chance(weather.Reordering) {
		at += h.dice.between(0, weather.Delay)
	}
	arrive := func() { to.takeDatagram(n, sealed) }
	h.post(to.host, at, arrive)
	if h.dice.chance(weather.Duplication) {
		h.post(to.host, at+h.dice.between(0, weather.Delay), arrive)
	}
}

func (n *Node) takeDatagram(from *Node, sealed []byte) {
	if !n.Up() || n.paused || n.dark || n.w.blocked(from, n) {
		return
	}
	n.usePost(func(post *datagram.Post) {
		if letter, ok := post.Open(n.now(), sealed, from.address()); ok {
			n.owed[cost.FrameSent]++
			n.carry(letter.Ack, from)
			n.witness(from, letter.Frame)
			n.input(core.Frame{From: letter.From, Data: letter.Frame})
		}
	})
}
