package sim

import "time"

// tunnelled reports whether packets have a price.
func (n *Node) tunnelled() bool { return n.w.fleet.packetPrice > 0 }

// payForPackets has the node's host carry some packets, and then runs a function, which may be nil.
//
// For each core, one thread carries the packets of many nodes, as on a virtual machine. It has a high priority, but on a busy core
// frames still queue before they reach a socket, where no node can see how long they have waited.
func (n *Node) payForPackets(count int64, then func()) {
	h, price := n.host, time.Duration(count)*n.w.fleet.packetPrice
	j := job{left: price, effects: then}
	n.used.CPU, n.used.PacketCPU, h.computed = n.used.CPU+price, n.used.PacketCPU+price, h.computed+price
	if !n.tunnelled() || h.speed == 0 {
		j.finish()
		return
	}
	if h.tunnels == nil {
		for range h.cores {
			h.tunnels = append(h.tunnels, &thread{favoured: true})
		}
	}
	h.submit(h.tunnels[n.index%len(h.tunnels)], j)
}

// throughTunnel delivers a frame that has reached the node's host, after it queued for some time on its sender's.
func (n *Node) throughTunnel(packets int64, queued time.Duration, deliver func()) {
	h := n.host
	sent := h.now - queued
	n.payForPackets(packets, func() {
		h.queued = h.now - sent
		deliver()
		h.queued = 0
	})
}
