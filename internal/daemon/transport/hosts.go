package transport

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A host may make handshakeBurst connections at once, which is more than a machine has nodes. Those beyond that share a steady rate.
	handshakeBurst, handshakesPerSecond = 128, 50
	// Even within the burst they are spread out, or a few hosts could hold up the node for half a second.
	handshakeSpacing = 4 * time.Millisecond
	// There is a burst and a shared rate, too, for the bytes of large frames from peers that the node would not dial.
	bulkBurst, bulkPerSecond = 4 << 20, 20 << 20
	// hostConnections from one host are nothing unusual. When there is no room, a host with more loses one first.
	hostConnections = 16
	// A paused connection looks this often at whether it has been closed.
	pauseCheck = 250 * time.Millisecond
)

func hostOf(c interface{ RemoteAddr() net.Addr }) quota.Host {
	return quota.HostOf(c.RemoteAddr().String())
}

// HostOf returns where a connected peer is.
func (t *Transport) HostOf(key quorum.PublicKey) (host quota.Host) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[key]; p != nil {
		return p.host
	}
	return host
}

// Pause takes nothing from a peer for a while, so that TCP slows it down. If this node
// would not dial the peer, then large frames wait under its host's other keys as well.
func (t *Transport) Pause(key quorum.PublicKey, d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now := t.peers[key], time.Now()
	if p == nil {
		return
	}
	for _, c := range p.open {
		c.paused.Store(new(now.Add(d)))
	}
	if more := d - t.bulk.Wait(now, p.host); more > 0 && p.contact.Endpoint == "" {
		t.bulk.Charge(now, p.host, int64(more.Seconds()*bulkPerSecond))
	}
}

func (c *conn) pause() time.Duration {
	if until := c.paused.Load(); until != nil {
		return time.Until(*until)
	}
	return 0
}

// await holds up a frame while its connection is paused, and a large one until its host may send it.
func (t *Transport) await(c *conn, size int) {
	for !c.closed.Load() {
		wait := min(c.pause(), pauseCheck)
		if until := c.paused.Load(); until != nil && time.Until(*until) <= 0 {
			c.socket.arrivals.NotBefore(*until) // the pause may have ended before the reader saw it
		}
		if wait <= 0 && size > smallFrame {
			wait = t.admit(c, size)
		}
		if wait <= 0 {
			return
		}
		time.Sleep(wait)
		c.socket.arrivals.Resume()
	}
}

// admit charges for a large frame, or says when to ask again. A peer that this node has never had reason
// to dial pays in advance, or it could have a frame read under each of many keys before any was paused.
func (t *Transport) admit(c *conn, size int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[c.peer]; c.host.Local() || (p != nil && p.contact.Endpoint != "") {
		return 0
	}
	now := time.Now()
	wait := t.bulk.Wait(now, c.host)
	if wait == 0 {
		t.bulk.Charge(now, c.host, int64(size))
	}
	return min(wait, 4*pauseCheck)
}

// mayGreet charges a host for a handshake and says when to begin it, unless the host has had too many.
func (t *Transport) mayGreet(host quota.Host) (after time.Duration, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if host.Local() || t.greetings.Wait(now, host) > 0 {
		return 0, host.Local()
	}
	after = t.spacing.Wait(now, host)
	t.greetings.Charge(now, host, 1)
	t.spacing.Charge(now, host, 1)
	return after, true
}

// makeRoom closes an inbound connection, or one that was dialled to a stranger, if there are too many. Keys are free, so it
// is one from the host that has the most, and then the one that this node has had least use for: strangers go first, oldest first.
func (t *Transport) makeRoom(inbound bool) {
	var conns []*conn
	count := map[quota.Host]int{}
	for c := range t.conns {
		if c.inbound == inbound && !c.closed.Load() && (inbound || !t.peerOf(c.peer).kept) {
			conns = append(conns, c)
			count[c.host]++
		}
	}
	if len(conns) < t.limits.inbound || inbound && len(conns) < t.limits.inbound+t.limits.moreInbound {
		return
	}
	crowding := func(c *conn) int { return max(count[c.host], hostConnections) }
	slices.MinFunc(conns, func(a, b *conn) int {
		return cmp.Or(crowding(b)-crowding(a), cmp.Compare(a.used, b.used), a.born.Compare(b.born))
	}).close()
}
