// Package datagram lets a node send a small frame to another with which it has no connection.
//
// The leaders of two distant sections exchange three small frames for a parcel, and may never meet again. A connection
// would cost them two more round trips. A datagram needs none: it is sealed from one node key to the other, and is
// acknowledged. All that is hard is left to TLS, which carries whatever is refused here, or is not acknowledged in time.
//
// The source address of a datagram may be forged. So an address is sent no more bytes than have come from it, until it
// has acknowledged something. The exception is a frame that opens an exchange, whose size the caller must answer for.
//
// A Post does no I/O, and is not safe for concurrent use.
package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Patience is how long an acknowledgement is waited for. It is longer than nearly any round trip on earth.
	Patience = 400 * time.Millisecond
	// Window datagrams to one peer may be unacknowledged. A pair that is busier needs a connection, which knows about congestion.
	Window = 16
	// maxPending may be unacknowledged in all.
	maxPending = 1024
	// The last generation peers are remembered, and up to as many before them.
	generation = 2048
	// A new sender costs an agreement of keys, whether or not it is genuine. These allow them a tenth of a core, and one host a tenth of that.
	agreeEvery, agreeBurst = 2 * time.Millisecond, 256
	hostEvery, hostBurst   = 10 * agreeEvery, 128
)

// Post is one node's datagrams.
type Post struct {
	boxes
	Agreements    int // of keys, so far
	stamp         uint64
	recent, older map[quorum.PublicKey]*peer
	pending       map[ID]pending
	all           *quota.Meter[struct{}]
	byHost        *quota.Meter[quota.Host]
}

type peer struct {
	key     [32]byte       // shared
	stamp   uint64         // the latest taken from it
	heard   netip.AddrPort // where that came from
	credit  int            // bytes that have come from there, less those sent
	proved  netip.AddrPort // where it last acknowledged a datagram that was sent to
	pending int
	used    time.Time
}

type pending struct {
	peer  *peer
	key   quorum.PublicKey
	to    netip.AddrPort
	frame []byte
}

// New returns a post that understands only others with the same context.
func New(secret *quorum.Secret, context string) *Post {
	return &Post{
		boxes: newBoxes(secret, context), recent: map[quorum.PublicKey]*peer{}, pending: map[ID]pending{},
		all: quota.NewMeter[struct{}](agreeEvery, agreeBurst, 1), byHost: quota.NewMeter[quota.Host](hostEvery, hostBurst, int(hostEvery/agreeEvery)),
	}
}

func (p *Post) find(key quorum.PublicKey) *peer {
	known := p.recent[key]
	if known == nil {
		if known = p.older[key]; known != nil {
			p.remember(key, known)
		}
	}
	return known
}

func (p *Post) remember(key quorum.PublicKey, known *peer) {
	if len(p.recent) >= generation {
		p.recent, p.older = map[quorum.PublicKey]*peer{}, p.recent
	}
	p.recent[key] = known
}

// Forget drops the peers that have not been dealt with since some time.
func (p *Post) Forget(before time.Time) {
	for key, known := range p.recent {
		if known.used.Before(before) {
			delete(p.recent, key)
		}
	}
}

// Heard returns where a peer's last datagram claimed to come from, if one has, and whether the peer is known to be there.
func (p *Post) Heard(key quorum.PublicKey) (from netip.AddrPort, proved bool) {
	if known := p.find(key); known != nil && known.heard.IsValid() {
		return known.heard, known.heard == known.proved
	}
	return from, false
}

// Seal returns the datagram to send to a peer at some address, or nil if the frame must take a connection.
// The caller calls Expire after Patience.
func (p *Post) Seal(now time.Time, key quorum.PublicKey, to netip.AddrPort, frame []byte, opens bool) ([]byte, ID) {
	size, known := Overhead+len(frame), p.find(key)
	if size > MaxBytes || len(p.pending) >= maxPending {
		return nil, 0
	}
	if known == nil && opens {
		if known = p.newPeer(key); known != nil {
			p.remember(key, known)
		}
	}
	if known == nil || known.pending >= Window || !opens && !known.spend(to, size) {
		return nil, 0
	}
	var random [8]byte
	rand.Read(random[:])
	id := ID(binary.BigEndian.Uint64(random[:]))
	p.stamp = max(p.stamp+1, uint64(now.UnixNano())) // by the clock, so that it still grows after a restart
	p.pending[id] = pending{known, key, to, frame}
	known.pending++
	known.used = now
	return p.seal(&known.key, key, p.stamp, id, frame), id
}

// spend reports whether an address may be sent so many bytes.
func (known *peer) spend(to netip.AddrPort, size int) bool {
	if to == known.proved {
		return true
	}
	if to != known.heard || size > known.credit {
		return false
	}
	known.credit -= size
	return true
}

// Expire gives up on a datagram, and returns its frame unless it was acknowledged.
func (p *Post) Expire(id ID) (frame []byte, lost bool) {
	sent, lost := p.pending[id]
	if lost {
		delete(p.pending, id)
		sent.peer.pending--
	}
	return sent.frame, lost
}

// Letter is a frame that has come as a datagram.
type Letter struct {
	From  quorum.PublicKey
	Frame []byte
	// Ack is to be sent back if the frame is taken.
	Ack []byte
}

// Open reports whether a datagram is genuine, new, and brings a frame. It shares no memory with the letter.
// One that has been overtaken is refused as a replay is, and so comes again on a connection.
func (p *Post) Open(now time.Time, datagram []byte, from netip.AddrPort) (Letter, bool) {
	if len(datagram) < Overhead || len(datagram) > MaxBytes {
		return Letter{}, false
	}
	h := headerOf(datagram)
	if h.stamp == 0 {
		p.acknowledged(h, datagram)
		return Letter{}, false
	}
	known := p.find(h.from)
	fresh := known == nil
	if fresh {
		known = p.meet(now, h.from, quota.HostOf(from.String()))
	}
	if known == nil || h.stamp <= known.stamp {
		return Letter{}, false
	}
	frame, ok := p.open(&known.key, datagram)
	if !ok || fresh && !h.from.Sound() {
		return Letter{}, false
	}
	if fresh {
		p.remember(h.from, known)
	}
	if known.stamp = h.stamp; known.heard != from {
		known.heard, known.credit = from, 0
	}
	known.used = now
	known.credit += len(datagram) - Overhead // the rest pays for the acknowledgement
	return Letter{h.from, frame, p.seal(&known.key, h.from, 0, h.id, nil)}, true
}

// meet agrees on a key with a new sender, unless there have been too many.
func (p *Post) meet(now time.Time, key quorum.PublicKey, host quota.Host) *peer {
	if p.all.Wait(now, struct{}{}) > 0 || p.byHost.Wait(now, host) > 0 {
		return nil
	}
	p.all.Charge(now, struct{}{}, 1)
	p.byHost.Charge(now, host, 1)
	return p.newPeer(key)
}

func (p *Post) newPeer(key quorum.PublicKey) *peer {
	p.Agreements++
	if shared, ok := p.agree(key); ok {
		return &peer{key: shared}
	}
	return nil
}

func (p *Post) acknowledged(h header, datagram []byte) {
	if sent, ok := p.pending[h.id]; ok && sent.key == h.from {
		if _, ok := p.open(&sent.peer.key, datagram); ok {
			sent.peer.proved = sent.to
			p.Expire(h.id)
		}
	}
}
