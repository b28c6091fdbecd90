package sim

import (
	"net/netip"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
)

// This file bounds what waits between two nodes, as the transport and the driver do. A receiver
// stops reading from a peer that has had its share of the next turn, or that its machine has paused. What it leaves unread counts
// against the sender's queue, which drops frames once it is full. The sockets' own buffers are left out.

// intake is how much of its next turn a process has given to its peers.
type intake struct {
	turn    int // counts the times that the inbox was emptied
	bytes   int
	stalled []*stall
}

// stall is the frames that a receiver has yet to read from one connection.
type stall struct {
	sender  *Node
	process *process // the sender's
	out, in *conn    // the sender's end, and the receiver's
	frames  [][]byte
	reads   int // counts the times that the receiver took some
}

// roomFor reports whether a process's queue to a peer takes another frame.
func (p *process) roomFor(c *conn, size int) bool {
	held := c.queued + size
	return held <= core.QueueFloor || held <= core.QueuePeer && p.queued+size <= core.QueueAll
}

// receive takes a frame that has arrived from the connection whose ends are out and in.
func (n *Node) receive(from *Node, p *process, out, in *conn, data []byte) {
	if in.stall == nil && n.reads(in) {
		n.read(from, in, data)
		return
	}
	if in.stall == nil {
		in.stall = &stall{sender: from, process: p, out: out, in: in}
		n.stalled = append(n.stalled, in.stall)
		n.timeStall(in.stall)
	}
	in.stall.frames = append(in.stall.frames, data)
	n.tellSender(in.stall, len(data))
}

// reads reports whether the next turn has room for another frame from a connection.
func (n *Node) reads(in *conn) bool {
	if in.pausedUntil > n.host.now {
		return false
	}
	if in.turn != n.intake.turn {
		in.turn, in.share = n.intake.turn, 0
	}
	return in.share == 0 || in.share < core.PeerShare && n.intake.bytes < core.TurnBytes
}

func (n *Node) read(from *Node, in *conn, data []byte) {
	in.share += len(data) + core.FrameCost
	n.intake.bytes += len(data) + core.FrameCost
	if in.host.Local() {
		in.host = quota.HostOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(from.index >> 16), byte(from.index >> 8), byte(from.index)}), 1).String())
	}
	n.input(core.Frame{From: from.Contact.Key, Host: in.host, Data: data, Queued: n.host.queued})
}

// stopReading takes nothing from a peer for a while. The turn after that takes up what has waited.
func (n *Node) stopReading(pause core.Pause) {
	p, in := n.process, n.conns[pause.Peer]
	if in == nil {
		return
	}
	until := n.host.now + pause.For
	in.pausedUntil = until
	n.host.at(until, func() {
		if n.process == p && in.pausedUntil == until && in.stall != nil {
			n.turnBy(n.host.now)
		}
	})
}

// readStalled starts the intake of the next turn, with what the last had no room for.
func (n *Node) readStalled() {
	n.intake.turn, n.intake.bytes = n.intake.turn+1, 0
	n.stalled = slices.DeleteFunc(n.stalled, func(s *stall) bool {
		if s.in.pausedUntil > n.host.now {
			return false
		}
		size := 0
		for s.reads++; len(s.frames) > 0 && n.reads(s.in); s.frames = s.frames[1:] {
			n.read(s.sender, s.in, s.frames[0])
			size += len(s.frames[0])
		}
		n.tellSender(s, -size)
		if len(s.frames) > 0 {
			n.timeStall(s)
			return false
		}
		s.in.stall = nil
		return true
	})
}

func (n *Node) tellSender(s *stall, bytes int) {
	n.host.reach(s.sender.host, func() {
		if p := s.process; p.conns[n.Contact.Key] == s.out {
			s.out.queued += bytes
			p.queued += bytes
		}
	})
}

// timeStall breaks a connection from which nothing more is read for too long.
func (n *Node) timeStall(s *stall) {
	p, reads := n.process, s.reads
	n.host.after(core.WriteTimeout, func() {
		if n.process != p || s.reads != reads {
			return
		}
		s.frames = nil
		n.lose(p, s.sender.Contact.Key, s.in, n.host.now)
		n.host.reach(s.sender.host, func() { s.sender.lose(s.process, n.Contact.Key, s.out, s.sender.host.now) })
	})
}
