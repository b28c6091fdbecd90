package roster

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// releaseSilences is for how many silences a member that is recalled waits for its present section to release it.
const releaseSilences = 6

// Recall returns a node to a seat of which its disk knows nothing, when a member of that section probes it.
// Otherwise the section would lose the node, and with over a third of its members it would lose its quorum.
//
// A node that has been admitted elsewhere meanwhile goes back only if it should have been evicted by now, and only to
// a key that is about as old as its new address. It takes along any mail that it has yet to hand off, and offers the
// mail from there: the successors may have no quorum until the node is back.
type Recall struct {
	env      *env.Env
	atlas    *atlas.Atlas
	trust    *trust.Trust
	standing *term.Standing
	term     *term.Term
	joiner   *Joiner
	leaver   *Leaver

	since   time.Time               // when a section began to recall the node from a seat in another
	expired map[chain.Ref]time.Time // when each expired key first recalled it
}

// NewRecall returns a node's answer to recalls.
func NewRecall(p term.Parts, joiner *Joiner, leaver *Leaver) *Recall {
	return &Recall{
		env: p.Env, atlas: p.Atlas, trust: p.Trust, standing: p.Standing, term: p.Term, joiner: joiner, leaver: leaver,
		expired: map[chain.Ref]time.Time{},
	}
}

// Hello takes a Hello, which is a recall if it is a probe from another section.
func (r *Recall) Hello(from quorum.PublicKey, hello *peer.Hello) {
	if !hello.Answer || hello.Stamp == 0 || !r.strayed(hello) {
		return
	}
	r.joiner.visitLive(r.atlas.Head(hello.Head.Prefix.First()))
	params := &r.env.Net.Params
	r.trust.Await(hello.Head, from, func() {
		key := r.atlas.Head(hello.Head.Prefix.First())
		seated := key.Ref == hello.Head && key.Roster.Has(r.env.Self.Key) && key.Roster.Has(from)
		if !seated || !r.strayed(hello) {
			return
		}
		if r.standing.Listed() && !key.Birth.Before(r.standing.Drawn.Add(params.Skew+2*params.Silence)) {
			return
		}
		if waiting := r.awaitSuccessor(key) || r.awaitRelease(); waiting {
			return
		}
		r.env.Log.Info("going back to the section in which it still has a seat", "key", key.Ref)
		r.joiner.returnTo(key.Prefix)
	})
}

// strayed reports whether the node is away from the section that probes it, and free to go back.
func (r *Recall) strayed(hello *peer.Hello) bool {
	s := r.standing
	if r.leaver.committed() || s.Placed && hello.Head.Prefix.Contains(s.Address) {
		return false
	}
	overdue := s.HasDrawn() && r.env.Now.Sub(s.Drawn) >= 2*r.env.Net.Params.Silence
	return !s.Listed() || overdue && slices.Contains(hello.Missing, r.env.Self.Key)
}

// awaitSuccessor looks for a later key than one that has expired, and reports whether to put off that key's recall.
//
// The key's section may be unable to make a live key without the node. But the key may as well be an old one whose
// secrets have been stolen, so the node gives its true section time to call. If the node is misled all the same,
// it signs no mail there, and is free again once it has the present key.
func (r *Recall) awaitSuccessor(key chain.Trusted) bool {
	if r.atlas.Live(key.Key) {
		return false
	}
	if r.expired[key.Ref].IsZero() {
		r.expired[key.Ref] = r.env.Now
	}
	r.trust.Poll(key.Prefix.First(), nil)
	recent := r.env.Now.Sub(r.expired[key.Ref]).Abs() < r.env.Net.Params.Silence
	return recent || r.standing.Listed() && !r.atlas.Live(r.atlas.Own().Key)
}

// awaitRelease has a member leave its present section in good order, since that section may need its word too, and
// reports whether to wait for that. A section that cannot shrink, or has stopped, must not keep it from the other.
func (r *Recall) awaitRelease() bool {
	if !r.standing.Listed() || !r.term.Member || !r.term.MayShrink() {
		return false
	}
	if !r.joiner.beingRecalled() {
		r.since = r.env.Now
	}
	r.joiner.noteRecall()
	r.leaver.giveNotice()
	return r.env.Now.Sub(r.since) < releaseSilences*r.env.Net.Params.Silence
}
