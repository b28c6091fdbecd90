// Package closing chooses the finished streams that a section forgets once it is short of room.
//
//  1. A member that is short tells the others how far back it needs room. Over a third must agree.
//  2. Each member sweeps its ledger, and marks the finished outboxes of that age as due.
//  3. For its finished inboxes of that age, the section asks their sources (ask.go). Those mark the outboxes too,
//     and once the outboxes have gone they attest it (answer.go).
//  4. Such an inbox is due once every certificate that its stream can have had has expired.
//
// A mark changes nothing by itself. The next handover takes the due boxes out: see repair.States.Prune.
//
// Nothing is retried. What is lost, or is over a limit, is met again by the sweep under the next key. Under each key
// one member runs all the rounds, one at a time. model/closing_test.go searches the rules.
package closing

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxPerKey bounds the boxes that are due, the streams that a section asks about, and those that it answers for.
	// At the target's rate a section gains 16,000 boxes of each kind under a key.
	maxPerKey = 1 << 16
	// A sweep looks at sweepBoxes in each step, so that a turn stays short. A full disk of 8 GiB takes four minutes.
	sweepBoxes = 1024
	stepEvery  = 60 * time.Millisecond
)

// Closing is one member's part.
type Closing struct {
	*delivery.Member
	term *term
	step env.Timer
	// open counts the claims of the round that is under way, which may outlast its key.
	open int
}

// term is the work under one key.
type term struct {
	key chain.Trusted
	// goal is what the last sweep set out to do, and cursor is where it goes on.
	goal     goal
	cursor   []byte
	sweeping bool

	asking
	answering
}

// goal says which boxes a sweep looks for: the finished ones before some epochs, and the inboxes that end by another.
type goal struct {
	before [2]mail.Epoch
	ended  mail.Epoch
}

// New returns the part.
func New(member *delivery.Member) *Closing {
	return &Closing{Member: member, term: new(term)}
}

// serving returns the work under the section's key, or nil if the node does not sign for it now.
func (c *Closing) serving() *term {
	own, serving := c.Atlas.Serving()
	if !serving {
		return nil
	}
	if c.term.key.Ref != own.Ref {
		c.term = &term{key: own.Trusted, asking: newAsking(), answering: newAnswering()}
	}
	return c.term
}

// runsRounds reports whether this node is the key's closer.
func (c *Closing) runsRounds(t *term) bool { return space.Closer(t.key) == c.Env.Self.Key }

// Tick tells the other members of a shortage, and resumes the work. It is for every few seconds.
func (c *Closing) Tick() {
	c.Space.Shortages.Shed(c.Env.Now)
	if !c.Atlas.Seated() {
		return
	}
	short := &peer.Short{Refusing: c.Space.Use().Refusal != ""}
	oldest := mail.OldestKept(c.Env.Net, c.Env.Now)
	for box := range short.Before {
		short.Before[box] = min(c.Space.Shortage(mail.Box(box)), oldest)
	}
	wasRefusing := c.Space.Shortages[c.Env.Self.Key].Refusing // The others are not ready until they hear of the end.
	if short.Refusing || wasRefusing || short.Before != [2]mail.Epoch{} {
		c.Env.Mention(c.Atlas.Own().Members, short)
	}
	c.Short(c.Env.Self.Key, short)
}

// Short takes a member's word of its shortage.
func (c *Closing) Short(from quorum.PublicKey, m *peer.Short) {
	if c.Atlas.Own().Roster.Has(from) {
		c.Space.Shortages[from] = space.Shortage{Before: m.Before, Refusing: m.Refusing, At: c.Env.Now}
		c.Changed()
	}
}

// Compare forgets what a member said of its room before it restarted, since its new process does not withdraw that.
func (c *Closing) Compare(from quorum.PublicKey, m *peer.Compare) {
	if m.Back && c.Env.Now.Sub(c.Space.Shortages[from].At) > m.Waited {
		delete(c.Space.Shortages, from)
	}
}

// Changed resumes the work after a change of the section's key, or of what there is to do.
func (c *Closing) Changed() {
	if t := c.serving(); t != nil {
		c.resume(t)
	}
}

// wanted returns what a sweep would now look for. Under one key that only grows, so liars cannot have sweeps repeated.
func (c *Closing) wanted(t *term) goal {
	g, oldest := t.goal, mail.OldestKept(c.Env.Net, c.Env.Now)
	for box := range g.before {
		g.before[box] = max(g.before[box], min(c.Space.Shortages.Agreed(t.key.Roster, mail.Box(box)), oldest))
	}
	if c.Space.Ending() > 0 {
		g.ended = mail.EpochAt(c.Env.Net, t.key.Birth)
	}
	return g
}

// resume starts a sweep if the last has ended and the goal has moved, and has the next step taken if there is one.
func (c *Closing) resume(t *term) {
	if g := c.wanted(t); !t.sweeping && g != t.goal {
		t.goal, t.sweeping = g, true
	}
	rounds := c.open == 0 && len(t.asks)+len(t.closed) > 0
	if (t.sweeping || rounds) && !c.step.Running() {
		c.Env.Set(&c.step, stepEvery+c.Env.Lag(), c.takeStep)
	}
}

func (c *Closing) takeStep() {
	t := c.serving()
	if t == nil {
		return
	}
	if t.sweeping {
		c.sweep(t)
	}
	if c.open == 0 {
		c.answerSome(t)
	}
	if c.open == 0 {
		c.askSome(t)
	}
	c.resume(t)
}

// sweep goes through the next few boxes.
func (c *Closing) sweep(t *term) {
	var due []stream.Summary
	t.cursor = c.Ledger.Summaries(t.key.Prefix, t.cursor, sweepBoxes, func(s *stream.Summary) {
		old := s.Finished() && s.Stream.Before(t.goal.before[s.Box])
		switch {
		case s.Ends == stream.Due:
		case s.EndsBy(t.goal.ended), old && s.Box == mail.Outbox:
			due = append(due, *s)
		case old && s.Ends == 0 && c.runsRounds(t):
			t.meet(s.Stream)
		}
	})
	for i := range due {
		c.markDue(due[i].Box, due[i].Stream)
	}
	if t.cursor == nil {
		t.sweeping = false
		c.planAsks(t)
	}
}

// markDue has a box go at the next handover, if it is finished and that handover has room for it.
// An outbox that was written late stays, so that its sender can fetch the receipts and send the rest.
func (c *Closing) markDue(box mail.Box, name mail.Stream) {
	if box == mail.Outbox && c.Ledger.Closure.Recent(c.Ledger.Get(box, name), c.Env.Now) {
		return
	}
	if _, count := c.Ledger.Closure.DueBoxes(); count < maxPerKey {
		c.Ledger.End(box, name, stream.Due)
	}
}
