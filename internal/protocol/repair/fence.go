package repair

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A member that has restarted may have voted in a round that only liars know of, and they may get the rest of its quorum later.
// So a round's digest names a token of each voter's, which nobody can foresee, and a voter lets such a member copy it only once it
// has retired every token that it had told before. Whoever signs that round has then shown it to the member, or has not been heard by it.
//
// Anyone can say that it has restarted, so a change must cost the rounds nothing. A voter tells all members
// its next token and, if it is in use, the former goes on counting until they have heard, and their rounds have arrived.

const (
	// The former token counts for one timeout. After a member's first few restarts under a key
	// it counts for longGrace timeouts, so that liars cannot go on changing it faster than a slow line can follow.
	shortGraces = 3
	longGrace   = 4
	// IdleTimeouts is after how long without a round a token is retired at once. No coordinator waits so long to make a round again.
	IdleTimeouts = 20
)

// fence is the node's tokens under one key. The first is zero, unless it may have run under that key before.
type fence struct {
	key    chain.Ref
	token  peer.Token
	untold bool        // nobody can have made a round with it
	former *peer.Token // still counts
	used   time.Time   // when it was last asked for
	retire env.Timer

	askers [quorum.MaxSeats]fenced
	// The leaving wait for the former token to be retired, and the waiting for the present one.
	leaving, waiting quorum.Seats
}

// fenced is a member's last catching up.
type fenced struct {
	compare *peer.Compare
	graces  int // that it has waited for
}

// Token returns what new rounds are to name for this node.
func (r *Repair) Token() peer.Token { return r.fence.token }

// UseToken is Token for a node that makes or considers a round.
func (r *Repair) UseToken() peer.Token {
	r.Announce()
	r.fence.used = r.env.Now
	return r.fence.token
}

// Honours reports whether the node may sign a round that names some token for it.
func (r *Repair) Honours(token peer.Token) bool {
	return token == r.Token() || r.fence.former != nil && token == *r.fence.former
}

// Fence retires the token at once. A node that has restarted does so, since it cannot know whom it has let through.
func (r *Repair) Fence() {
	binary.BigEndian.PutUint64(r.fence.token[:], r.env.Rand.Uint64()|1)
	r.fence.untold = true
}

// Announce tells the other members a token that they cannot know yet.
func (r *Repair) Announce() {
	if f := &r.fence; f.untold {
		f.untold = false
		r.env.SendAll(r.atlas.Own().Members, &peer.Fenced{Key: f.key, Token: f.token})
	}
}

// unfence is for a later key, under which nobody has copied the node yet.
func (r *Repair) unfence(key chain.Ref) {
	switch {
	case r.fence.key == chain.Ref{}:
		r.fence.key = key
	case key != chain.Ref{} && key != r.fence.key:
		r.env.Stop(&r.fence.retire)
		r.fence = fence{key: key}
	}
}

// letThrough reports whether a member that has restarted may be answered now. Otherwise it is once it may.
func (r *Repair) letThrough(seat int, m *peer.Compare) bool {
	f := &r.fence
	asker := &f.askers[seat]
	if asker.compare != nil && asker.compare.Session == m.Session {
		return !(f.leaving | f.waiting).Has(seat)
	}
	asker.compare, f.leaving, f.waiting = m, f.leaving&^(1<<seat), f.waiting.With(seat)
	r.turnFence()
	return false
}

// turnFence changes the token for those who wait, unless it is being changed.
func (r *Repair) turnFence() {
	f := &r.fence
	if f.former != nil || f.waiting == 0 || f.key != r.atlas.Own().Ref {
		return
	}
	f.leaving, f.waiting = f.waiting, 0
	former := f.token
	if !f.untold {
		r.Fence()
		r.Announce()
	}
	if f.untold || r.env.Now.Sub(f.used) >= IdleTimeouts*r.env.Timeout() {
		r.openFence()
		return
	}
	grace := longGrace * r.env.Timeout()
	for seat := range f.leaving.All() {
		if f.askers[seat].graces++; f.askers[seat].graces <= shortGraces {
			grace = r.env.Timeout()
		}
	}
	f.former = &former
	r.env.Set(&f.retire, grace, r.openFence)
}

// openFence retires the former token, and answers those who waited for that.
func (r *Repair) openFence() {
	f, own := &r.fence, r.atlas.Own()
	leaving := f.leaving
	if f.former, f.leaving = nil, 0; f.key != own.Ref {
		return
	}
	for seat := range leaving.All() {
		r.Compare(own.Roster[seat], f.askers[seat].compare)
	}
	r.turnFence()
}
