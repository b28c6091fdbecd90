package membership

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member that has sent its vote to the collector alone sends it to all, if no link has come after collectFor.
	collectFor = time.Second
	resendLink = 2 * time.Second
	// shareWait is how long the collector holds back a list, for the last shares of a joint certificate.
	shareWait = 200 * time.Millisecond
)

// decide signs the link that the members have agreed on.
func (m *Membership) decide(t *term, value []byte) {
	p, statement, censuses, err := m.outcome(t, value)
	if err != nil {
		m.env.Log.Error("a quorum decided on an impossible link", "key", t.Ref, "err", err)
		return
	}
	m.env.Log.Debug("decided", "key", t.Ref, "kind", p.Kind)
	t.decided = statement
	m.seal(t)
	m.noteRemainder(t, p.State)
	m.noteUnready(t, p)
	m.noteDecision(t, p)
	for i := range p.Leaves {
		m.Leave(&p.Leaves[i]) // or a notice shown only to a hostile leader would force a merge and cost no seat
	}
	for _, census := range censuses {
		atlas.PutCensus(m.env.Net, m.env.Store, census)
	}
	digest := t.decided.Digest(m.env.Net)
	t.tally = m.env.Net.NewTally(t.Roster, digest)
	share := m.cosign(t, p.Plan, digest, censuses)
	for seat, member := range t.Roster {
		if vote, ok := t.linkVotes[member]; ok {
			t.tally.Add(member, vote.Signature)
			t.voters = t.voters.With(seat)
			m.collect(member, vote)
		}
	}
	vote := &peer.LinkVote{Key: t.Ref, Signature: m.env.Sign(digest), Share: share}
	collector, relied := t.agreement.Collector()
	if t.collects = t.Roster[collector] == m.env.Self.Key; !relied {
		m.press(t, vote)
		return
	}
	m.env.Promise(t.Members[collector].Contact, vote)
	m.pressLater(t, vote, collectFor+m.loadSlack()/2)
}

// outcome reads a decided value.
func (m *Membership) outcome(t *term, value []byte) (*Proposal, *chain.Statement, []*chain.Census, error) {
	p := new(Proposal)
	if err := wire.Decode(value, p); err != nil {
		return nil, nil, nil, err
	}
	statement, censuses, err := p.Outcome(m.env.Net, t.Trusted, t.Census)
	return p, statement, censuses, err
}

func (m *Membership) pressLater(t *term, vote *peer.LinkVote, after time.Duration) {
	m.env.Set(&t.resend, after, func() {
		m.press(t, &peer.LinkVote{Key: t.Ref, Signature: vote.Signature, Share: vote.Share, Again: true})
	})
}

// press repeats whatever the successor still needs from this node, until the term ends.
func (m *Membership) press(t *term, vote *peer.LinkVote) {
	if t.link == nil {
		m.env.PromiseAll(t.Members, vote)
	} else if sibling, ok := m.partner(); ok && t.link.Kind.Merges() {
		if to, ok := m.env.Pick(sibling.Members); ok {
			m.env.Send(to, &peer.Half{Parent: t.Ref.ID})
		}
	} else {
		return
	}
	m.pressLater(t, vote, m.env.Jitter(resendLink+m.loadSlack()))
}

// LinkVote counts a member's signature, and makes the link once a quorum has signed.
func (m *Membership) LinkVote(from quorum.PublicKey, vote *peer.LinkVote) {
	t := m.term
	m.collect(from, vote)
	if vote.Again && vote.Key.Generation < t.Ref.Generation {
		m.trust.Greet(from) // it is sealed until it hears
	}
	if (vote.Key != t.Ref && (!vote.Again || vote.Key.Generation < t.Ref.Generation)) || m.early(from, vote.Key, func() { m.LinkVote(from, vote) }) || !t.Roster.Has(from) {
		return
	}
	switch {
	case t.link != nil:
		if vote.Again {
			m.env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *t.link})
		}
		return
	case t.tally == nil:
		t.linkVotes[from] = vote
		return
	}
	t.tally.Add(from, vote.Signature)
	t.voters = t.voters.With(t.Roster.Seat(from))
	if c := m.compaction; !t.collects || c == nil || c.key != t.Ref || t.impatient {
		m.list(t)
	} else if t.voters.Len() >= t.Roster.Quorum() && !t.shares.Running() {
		m.env.Set(&t.shares, shareWait+m.loadSlack()/16, func() {
			t.impatient = true
			m.list(t)
		})
	}
}

// list makes the link out of the members' own signatures, if there are enough.
func (m *Membership) list(t *term) {
	if t.link != nil {
		return
	}
	if certificate, ok := t.tally.Certificate(t.Roster.Quorum()); ok {
		m.certified(t, certificate)
	}
}

// certified makes the link, and hands it to those who wait for it.
func (m *Membership) certified(t *term, certificate quorum.Certificate) {
	m.hold(t, &chain.Link{Statement: *t.decided, Certificate: certificate})
	if t.collects {
		m.env.SendAll(t.Members, &peer.Linked{Link: *t.link})
	}
	m.atlas.Accept(&chain.Proof{Links: []chain.Link{*t.link}})
}

// hold keeps the term's link. Half of a merge goes to all of the other side, whose leader may otherwise be the one that a silent member should have told.
func (m *Membership) hold(t *term, link *chain.Link) {
	t.link = link
	if sibling, ok := m.partner(); ok && t.member && link.Kind.Merges() {
		m.env.SendAll(sibling.Members, &peer.Linked{Link: *link})
	}
}

// Half asks for half of a merge that this node lacks, or hands one over. So a repeat brings no link to a node that has it.
func (m *Membership) Half(from quorum.PublicKey, half *peer.Half) {
	t, to := m.term, chain.Contact{Key: from}
	link, known := m.atlas.Successor(half.Parent)
	switch {
	case t.Key == nil:
	case !half.Wanted && !known:
		m.env.Send(to, &peer.Half{Parent: half.Parent, Wanted: true})
	case !half.Wanted && !t.Pledged():
		m.env.Send(to, m.trust.Greeting(false)) // the merge is over
	case !half.Wanted:
	case t.link != nil && t.link.Parent == half.Parent && t.link.Kind.Merges():
		m.env.Send(to, &peer.Linked{Link: *t.link, Checkpoint: m.atlas.Checkpoint(t.link.HalfRef(m.env.Net, t.Ref))})
	case known && link.Kind.Merges() && t.Roster.Has(from):
		m.env.Send(to, &peer.Linked{Link: *link})
	}
}

// Linked takes a link that has not made a trusted key yet.
func (m *Membership) Linked(from quorum.PublicKey, linked *peer.Linked) {
	t := m.term
	if _, known := m.atlas.Successor(linked.Parent); known {
		if linked.Kind.Merges() && t.Key != nil && !t.Pledged() {
			m.trust.Greet(from) // the merge is over
		}
		return
	}
	// Before the atlas has it: with the other half there, the sibling would be gone.
	if t.Key != nil && linked.Parent == t.Ref.ID && t.link == nil && t.Roster.Has(from) {
		digest := linked.Digest(m.env.Net)
		if (t.decided == nil || t.decided.Digest(m.env.Net) == digest) && m.env.Net.Verify(t.Roster, digest, &linked.Certificate) == nil {
			m.hold(t, &linked.Link)
		}
	}
	m.atlas.Accept(&chain.Proof{Links: []chain.Link{linked.Link}, Checkpoint: linked.Checkpoint})
}
