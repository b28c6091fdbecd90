package transport

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// peer is all that the transport knows of another node. It belongs to the transport's lock.
type peer struct {
	contact chain.Contact
	host    quota.Host // of its latest connection
	conn    *conn      // the one to write to
	spare   *conn      // the loser of a simultaneous dial, still read for a while
	open    []*conn    // those two, and any other that is still read
	kept    bool       // it is no stranger

	queue   []item
	waiting int // bytes in the queue
	writing int // bytes taken from it by the one writer, if there is one

	dials   []*dial
	backoff time.Duration
	retryAt time.Time
}

// item is a frame, a goodbye or a keepalive.
type item struct {
	data []byte
	flag uint32 // of its header
}

func (t *Transport) peerOf(key quorum.PublicKey) *peer {
	p := t.peers[key]
	if p == nil {
		p = &peer{contact: chain.Contact{Key: key}}
		t.peers[key] = p
	}
	return p
}

// Send implements Sender. If the socket has room, it writes before it returns.
func (t *Transport) Send(to chain.Contact, frames [][]byte) {
	t.mu.Lock()
	p := t.peers[to.Key]
	if to.Endpoint == "" && (p == nil || p.conn == nil && len(p.dials) == 0) {
		t.mu.Unlock()
		return
	}
	if p = t.peerOf(to.Key); to.Endpoint != "" {
		p.contact = to
	}
	for _, frame := range frames {
		t.enqueue(p, item{data: frame})
	}
	t.pump(p)
}

func (t *Transport) enqueue(p *peer, it item) {
	size := headerBytes + len(it.data)
	held := p.waiting + p.writing + size
	roomy := held <= t.limits.queuePeer && t.queued+size <= t.limits.queueAll
	if len(it.data) > core.MaxFrame || held > t.limits.queueFloor && !roomy {
		t.dropped.Add(1)
		return
	}
	p.queue = append(p.queue, it)
	p.waiting += size
	t.queued += size
}

// pump gets a peer's queue moving without waiting for the peer. It is called
// with the lock held, and releases it.
func (t *Transport) pump(p *peer) {
	for p.waiting > 0 && p.writing == 0 && p.conn != nil && !p.held() {
		c, frames, size := p.conn, p.queue, p.waiting
		p.queue, p.waiting, p.writing = nil, 0, size
		if frames[0].flag != goodbyeFlag { // which is always written alone
			c.used, c.framesOut = t.sent.Load()+1, c.framesOut+uint32(len(frames))
			c.touch()
		}
		c.noteWrite(frames, size)
		t.mu.Unlock()
		if headerBytes+size > chunkBytes { // with its timestamp
			go t.finish(p, c, frames)
			return
		}
		if err := c.encrypt(frames); err != nil {
			c.close()
		} else if !c.socket.tryFlush() {
			go t.finish(p, c, nil)
			return
		}
		t.mu.Lock()
		t.written(p)
	}
	if p.waiting > 0 && p.conn == nil {
		t.startDial(p)
	}
	t.mu.Unlock()
}

// finish does the part of a write that may block.
func (t *Transport) finish(p *peer, c *conn, frames []item) {
	if c.encrypt(frames) != nil || c.socket.flush() != nil {
		c.close()
	}
	t.mu.Lock()
	t.written(p)
	t.pump(p)
}

func (t *Transport) written(p *peer) {
	t.queued -= p.writing
	p.writing = 0
}

func (t *Transport) discard(p *peer) {
	t.queued -= p.waiting
	p.queue, p.waiting = nil, 0
}

// forget drops a peer's record if nothing is going on.
func (t *Transport) forget(p *peer) {
	if len(p.open) == 0 && len(p.dials) == 0 && p.writing == 0 {
		t.discard(p)
		delete(t.peers, p.contact.Key)
	}
}
