package closing

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// answering is the source's side of a term.
type answering struct {
	heard  map[quorum.Hash]bool   // questions, so that a replay costs nothing
	asked  map[address.Prefix]int // streams, by the section that has asked
	closed []mail.Stream          // that await their round, at the key's closer
}

func newAnswering() answering {
	return answering{heard: map[quorum.Hash]bool{}, asked: map[address.Prefix]int{}}
}

// wants reports whether a question is new, and within its section's limit.
func (a *answering) wants(question *mail.Attestation) bool {
	return !a.heard[question.Position.Hash] && len(a.heard) < maxPerKey && a.asked[question.Key.Prefix] < maxPerKey
}

// AskClose takes a destination's question. If a relay has brought that, the others are told.
func (c *Closing) AskClose(from quorum.PublicKey, m *peer.AskClose, relayed bool) {
	a := &m.Attestation
	if a.Box != mail.Inbox || !relayed && !c.IsPeer(from) {
		return
	}
	c.whenProved(a.Key, from, func(t *term) {
		if !t.wants(a) || a.Position != m.Position(c.Env.Net) {
			c.Env.Cause.Wasted += time.Duration(len(m.Streams)) * quota.Bytes(len(quorum.Hash{}))
			return
		}
		if err := c.Atlas.Attested(a); err != nil {
			c.Env.Reject("closing", err)
			return
		}
		t.heard[a.Position.Hash] = true
		t.asked[a.Key.Prefix] += len(m.Streams)
		if relayed {
			c.Env.SendAll(c.Atlas.Own().Members, m)
		}
		c.closeFor(t, a, m.Streams)
	})
}

// closeFor marks those of some streams that a destination may have closed, and queues those that are closed already.
// Its attestation speaks only for its own recipients' streams, and for none younger than the one that it names.
func (c *Closing) closeFor(t *term, asker *mail.Attestation, streams []mail.Stream) {
	before := min(asker.Stream.Epoch()+1, mail.OldestKept(c.Env.Net, c.Env.Now))
	for _, name := range streams {
		between := t.key.Prefix.Contains(name.Owner(mail.Outbox)) && asker.Key.Prefix.Contains(name.Recipient)
		switch {
		case !between || !name.Before(before):
		case !c.Ledger.ClosedUnderParent(name):
			c.markDue(mail.Outbox, name)
		case c.runsRounds(t) && len(t.closed) < maxPerKey:
			t.closed = append(t.closed, name)
		}
	}
	c.resume(t)
}

// answerSome has the section attest the next few closed streams, and tells their destinations.
func (c *Closing) answerSome(t *term) {
	var claims []mail.Claim
	for _, name := range t.closed[:min(len(t.closed), peer.MaxItems)] {
		claims = append(claims, mail.Claim{Box: mail.Outbox, Stream: name, Position: mail.ClosedPosition})
	}
	t.closed = t.closed[len(claims):]
	c.attest(claims, func(won []*mail.Attestation) {
		var attested []mail.Attestation
		for _, a := range won {
			if a != nil {
				attested = append(attested, *a)
			}
		}
		recipient := func(a mail.Attestation) address.Address { return a.Stream.Recipient }
		for _, some := range bySection(c, attested, recipient) {
			c.send(recipient(some[0]), &peer.Closed{Attestations: some})
		}
	})
}
