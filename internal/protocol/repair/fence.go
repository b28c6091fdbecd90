package repair

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A member that has restarted may have voted in a round that only liars know of, and they may get the rest of its
// quorum later. So a round's digest names a token of each voter's, which nobody can foresee, and a voter lets such a
// member copy it only once it has retired every token that it had told before. Whoever signs that round has then shown
// it to the member, or has not been heard by it.
//
// Anyone can say that it has restarted, so a change must cost the rounds nothing. A voter tells all members
// its next token and, if it is in use, the former goes on counting until they have heard, and their rounds have
// arrived.

const (
	// The former token counts for one timeout. After a member's first few restarts under a key
	// it counts for longGrace timeouts, so that liars cannot go on changing it faster than a slow line can follow.
	shortGraces = 3
	longGrace   = 4
	// IdleTimeouts is after how long without a round a token is retired at once. No coordinator waits so long to make a
	// round again.
	IdleTimeouts = 20
)

// Fence is the node's tokens under one key. The first is zero, unless it may have run under that key before.
type Fence struct {
	*view
	answer func(quorum.PublicKey, *peer.Compare) // takes a question that has been held back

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
func (f *Fence) Token() peer.Token { return f.token }

// UseToken is Token for a node that makes or considers a round.
func (f *Fence) UseToken() peer.Token {
	f.Announce()
	f.used = f.env.Now
	return f.token
}

// Honours reports whether the node may sign a round that names some token for it.
func (f *Fence) Honours(token peer.Token) bool {
	return token == f.Token() || f.former != nil && token == *f.former
}

// Retire retires the token at once. A node that has restarted does so, since it cannot know whom it has let through.
func (f *Fence) Retire() {
	binary.BigEndian.PutUint64(f.token[:], f.env.Rand.Uint64()|1)
	f.untold = true
}

// Announce tells the other members a token that they cannot know yet.
func (f *Fence) Announce() {
	if f.untold {
		f.untold = false
		f.env.SendAll(f.atlas.Own().Members, &peer.Fenced{Key: f.key, Token: f.token})
	}
}

// reset is for a later key, under which nobody has copied the node yet.
func (f *Fence) reset(key chain.Ref) {
	switch {
	case f.key == chain.Ref{}:
		f.key = key
	case key != chain.Ref{} && key != f.key:
		f.env.Stop(&f.retire)
		*f = Fence{view: f.view, answer: f.answer, key: key}
	}
}

// letThrough reports whether a member that has restarted may be answered now. Otherwise it is once it may.
func (f *Fence) letThrough(seat int, m *peer.Compare) bool {
	asker := &f.askers[seat]
	if asker.compare != nil && asker.compare.Session == m.Session {
		return !(f.leaving | f.waiting).Has(seat)
	}
	asker.compare, f.leaving, f.waiting = m, f.leaving&^(1<<seat), f.waiting.With(seat)
	f.turn()
	return false
}

// turn changes the token for those who wait, unless it is being changed.
func (f *Fence) turn() {
	if f.former != nil || f.waiting == 0 || f.key != f.atlas.Own().Ref {
		return
	}
	f.leaving, f.waiting = f.waiting, 0
	former := f.token
	if !f.untold {
		f.Retire()
		f.Announce()
	}
	if f.untold || f.env.Now.Sub(f.used) >= IdleTimeouts*f.env.Timeout() {
		f.open()
		return
	}
	grace := longGrace * f.env.Timeout()
	for seat := range f.leaving.All() {
		if f.askers[seat].graces++; f.askers[seat].graces <= shortGraces {
			grace = f.env.Timeout()
		}
	}
	f.former = &former
	f.env.Set(&f.retire, grace, f.open)
}

// open retires the former token, and answers those who waited for that.
func (f *Fence) open() {
	own := f.atlas.Own()
	leaving := f.leaving
	if f.former, f.leaving = nil, 0; f.key != own.Ref {
		return
	}
	for seat := range leaving.All() {
		f.answer(own.Roster[seat], f.askers[seat].compare)
	}
	f.turn()
}
