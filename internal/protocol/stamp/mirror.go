package stamp

import (
	"math"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
)

// mirror is a node's copy of the log of a network's only anchor. It keeps the anchor's
// signed segments in the order of their arrival, and returns them all if the anchor does not know its head.
type mirror struct {
	env   *env.Env
	owner chain.Anchor
	mirrorState
	returning *returning // or nil, while the mirror follows the anchor
	relieved  bool       // so it waits to be asked
	phase     mirrorPhase
	goal      int64 // the least size that the anchor has named, while the mirror is catching up
}

// mirrorPhase is how far a mirror has come since the node's start, when its disk may have been old or empty.
type mirrorPhase uint8

const (
	unasked mirrorPhase = iota
	catchingUp
	caughtUp // and it stays so, though the log grows and a revision adds to the archive
)

// mirrorState is stored with the segments.
type mirrorState struct {
	head             chain.LogHead // that the next segment must follow
	segments, stamps int64
}

func (s *mirrorState) Code(c *wire.Coder) {
	s.head.Code(c)
	wire.Small(c, &s.segments, math.MaxInt64)
	wire.Small(c, &s.stamps, math.MaxInt64)
}

// returning is how far a mirror is with giving its segments back.
type returning struct {
	next   int64             // the first segment that the anchor has not confirmed
	sent   []peer.LogSegment // from there on
	common chain.LogHead     // the last head that the anchor has known
}

func openMirror(e *env.Env, owner chain.Anchor) *mirror {
	m := &mirror{env: e, owner: owner}
	kv.Load(e.Store, m.key(), &m.mirrorState)
	return m
}

func (m *mirror) key() []byte { return recordKey(mirrorRecord, m.owner.Signer[:]) }

func (m *mirror) segmentKey(i int64) []byte {
	return recordKey(segmentRecord, m.owner.Signer[:], ordered(i))
}

func (m *mirror) save() { m.env.Store.Put(m.key(), wire.Encode(&m.mirrorState)) }

// report tells the anchor what the mirror has synced, or returns the next segments.
func (m *mirror) report(archived int) {
	report := &peer.Mirrored{Head: m.head, Archived: uint64(archived)}
	if r := m.returning; r != nil {
		report.Head, report.Returned = r.sent[len(r.sent)-1].Head, r.sent
	}
	m.env.Promise(m.owner.Contact, report)
}

// take keeps the anchor's segment if it is the next, and reports whether to answer.
// A repeated segment gets no answer, or each repetition would start another exchange.
func (m *mirror) take(s *peer.LogSegment) bool {
	m.relieved = false
	switch {
	case m.returning != nil:
		return len(s.Stamps) == 0
	case len(s.Stamps) == 0 || s.After.Size > m.head.Size:
		return true
	case s.After != m.head || m.stamps > mostMirrored(m.env):
		return false
	}
	m.env.Cause.Useful = true
	m.env.Store.Put(m.segmentKey(m.segments), wire.Encode(s))
	m.mirrorState = mirrorState{s.Head, m.segments + 1, m.stamps + int64(len(s.Stamps))}
	m.save()
	return true
}

// mostMirrored bounds what a hostile anchor can make a node store.
func mostMirrored(e *env.Env) int64 { return 4 * mostFromOne(e.Net, e.Now) }

// checked starts, continues or ends the return of the segments, and reports whether to answer.
func (m *mirror) checked(c *peer.MirrorChecked) bool {
	r := m.returning
	m.relieved = c.Relieved
	switch {
	case r == nil && c.Head == m.head && !c.Known:
		r = new(returning)
	case r == nil || c.Head != r.sent[len(r.sent)-1].Head:
		return false
	case c.Known:
		r.common = c.Head
	}
	r.next += int64(len(r.sent))
	r.sent, m.returning = m.load(r.next), r
	if len(r.sent) == 0 {
		m.head, m.returning = r.common, nil
		m.save()
	}
	return true
}

// load returns as many segments as one message may return.
func (m *mirror) load(first int64) (segments []peer.LogSegment) {
	for stamps := 0; stamps < peer.LogFanout && len(segments) < peer.MaxReturned; {
		var s peer.LogSegment
		if !kv.Load(m.env.Store, m.segmentKey(first+int64(len(segments))), &s) {
			break
		}
		segments, stamps = append(segments, s), stamps+len(s.Stamps)
	}
	return segments
}
