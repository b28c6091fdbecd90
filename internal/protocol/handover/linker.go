package handover

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A member that has sent its vote to the collectors alone sends it to all, if no link has come after collectFor.
	collectFor = time.Second
	resendLink = 2 * time.Second
	// shareWait is how long the collector holds back a list, for the last shares of a joint certificate.
	shareWait = 200 * time.Millisecond
)

// linker turns the decided statement into a link, with a quorum's signatures, and hands the link to the atlas.
// A member signs only the statement that its agreement has decided, so a key has one successor.
type linker struct {
	env     *env.Env
	atlas   *atlas.Atlas
	trust   *trust.Trust
	term    *term.Term
	merge   *merge.Merge
	leaders *leader.Leaders

	unsigned *unsignedLink                       // from the decision until the member signs
	early    map[quorum.PublicKey]*peer.LinkVote // that came before the decision
	tally    *quorum.Tally
	collects bool // others send their votes to this node, and wait for the link
	resend   env.Timer

	// These are for the joint certificate: see joint.go.
	nonce      *quorum.Nonce
	commitment *quorum.Commitment
	compaction *compaction
	shares     env.Timer // for how long the link waits to be joint
	waited     bool      // that timer has run
}

// unsignedLink is what it takes to sign the decided statement.
type unsignedLink struct {
	plan *quorum.Plan
	next []*chain.Census
}

// stop ends the term. It returns the shares that are still being gathered, for the next term's linker.
func (l *linker) stop() *compaction {
	l.env.Stop(&l.resend)
	l.env.Stop(&l.shares)
	return l.compaction
}

// sign votes for the link of the decided statement.
func (l *linker) sign(plan *quorum.Plan, next []*chain.Census) {
	t := l.term
	digest := t.Decided.Digest(l.env.Net)
	l.tally = l.env.Net.NewTally(t.Roster, digest)
	share := l.cosign(plan, digest, next)
	for _, member := range t.Roster {
		if vote, ok := l.early[member]; ok {
			l.tally.Add(member, vote.Signature)
			l.addShare(member, vote)
		}
	}
	vote := &peer.LinkVote{Key: t.Ref, Signature: l.env.Sign(digest), Share: share}
	collectors, relied := t.Agreement.Collectors()
	l.collects = collectors.Has(t.Roster.Seat(l.env.Self.Key))
	if !relied {
		l.retransmit(vote)
		return
	}
	for seat := range collectors.All() {
		l.env.Promise(t.Members[seat].Contact, vote)
	}
	l.retransmitAfter(vote, collectFor+l.env.LoadSlack()/2)
}

func (l *linker) retransmitAfter(vote *peer.LinkVote, after time.Duration) {
	l.env.Set(&l.resend, after, func() {
		l.retransmit(&peer.LinkVote{Key: l.term.Ref, Signature: vote.Signature, Share: vote.Share, Again: true})
	})
}

// retransmit repeats whatever the successor still needs from this node, until the term ends.
func (l *linker) retransmit(vote *peer.LinkVote) {
	t := l.term
	if t.Link == nil {
		l.env.PromiseAll(t.Members, vote)
	} else if sibling, ok := l.merge.Partner(); ok && t.Link.Kind.Merges() {
		if to, ok := l.env.Pick(sibling.Members); ok {
			l.env.Send(to, &peer.Half{Parent: t.Ref.ID})
		}
	} else {
		return
	}
	l.retransmitAfter(vote, l.env.Jitter(resendLink+l.env.LoadSlack()))
}

// addVote counts a member's signature, and makes the link once a quorum has signed.
func (l *linker) addVote(from quorum.PublicKey, vote *peer.LinkVote) {
	t := l.term
	switch {
	case t.Link != nil:
		if vote.Again {
			l.env.Send(chain.Contact{Key: from}, &peer.Linked{Link: *t.Link})
		}
		return
	case l.tally == nil:
		l.early[from] = vote
		return
	}
	l.tally.Add(from, vote.Signature)
	joint := l.compaction != nil && l.compaction.key == t.Ref
	if !l.collects || !joint || l.waited {
		l.list()
	} else if l.tally.Seats().Len() >= t.Roster.Quorum() && !l.shares.Running() {
		l.env.Set(&l.shares, shareWait+l.env.LoadSlack()/16, func() {
			l.waited = true
			l.list()
		})
	}
}

// list makes the link out of the members' own signatures, if there are enough.
func (l *linker) list() {
	if l.term.Link != nil {
		return
	}
	if certificate, ok := l.tally.Certificate(l.term.Roster.Quorum()); ok {
		l.certified(certificate)
	}
}

// certified makes the link, and hands it to those who wait for it.
func (l *linker) certified(certificate quorum.Certificate) {
	t := l.term
	l.hold(&chain.Link{Statement: *t.Decided, Certificate: certificate})
	if l.collects {
		l.env.SendAll(t.Members, &peer.Linked{Link: *t.Link})
	}
	l.atlas.Accept(&chain.Proof{Links: []chain.Link{*t.Link}})
}

// hold keeps the term's link. Half of a merge goes to all members of the other side,
// whose leader may otherwise be the one that a silent member should have told.
func (l *linker) hold(link *chain.Link) {
	l.term.Link = link
	if c := l.compaction; c != nil && c.key == l.term.Ref && link.Certificate.Joint {
		l.compaction = nil // the other collector was quicker
	}
	if sibling, ok := l.merge.Partner(); ok && l.term.Member && link.Kind.Merges() {
		l.env.SendAll(sibling.Members, &peer.Linked{Link: *link})
	}
}

// exchangeHalf asks for half of a merge that this node lacks, or hands one over.
// So a retransmission brings no link to a node that has it.
func (l *linker) exchangeHalf(from quorum.PublicKey, half *peer.Half) {
	t, to := l.term, chain.Contact{Key: from}
	link, known := l.atlas.Successor(half.Parent)
	switch {
	case t.Key == nil:
	case !half.Wanted && !known:
		l.env.Send(to, &peer.Half{Parent: half.Parent, Wanted: true})
	case !half.Wanted && !t.Pledged():
		l.env.Send(to, l.trust.NewHello(false)) // the merge is over
	case !half.Wanted:
	case t.Link != nil && t.Link.Parent == half.Parent && t.Link.Kind.Merges():
		l.env.Send(to, &peer.Linked{Link: *t.Link, Checkpoint: l.atlas.Checkpoint(t.Link.HalfRef(l.env.Net, t.Ref))})
	case known && link.Kind.Merges() && t.Roster.Has(from):
		l.env.Send(to, &peer.Linked{Link: *link})
	}
}

// addLink takes a link that another node has made.
func (l *linker) addLink(from quorum.PublicKey, linked *peer.Linked) {
	t := l.term
	if _, known := l.atlas.Successor(linked.Parent); known {
		if linked.Kind.Merges() && t.Key != nil && !t.Pledged() {
			l.trust.SendHello(from) // the merge is over
		}
		return
	}
	// The term takes the link before the atlas does: with the other half there, the sibling would be gone.
	if lacked := t.Key != nil && linked.Parent == t.Ref.ID && t.Link == nil; lacked && t.Roster.Has(from) {
		digest := linked.Digest(l.env.Net)
		expected := t.Decided == nil || t.Decided.Digest(l.env.Net) == digest
		// The register's entry is no link while the key is live, and the members must go on signing one.
		counts := linked.Kind != chain.Refound && (!linked.Entered || !l.atlas.Live(t.Key))
		if expected && counts && linked.Certified(l.env.Net, t.Key) == nil {
			l.hold(&linked.Link)
		}
	}
	l.atlas.Accept(&chain.Proof{Links: []chain.Link{linked.Link}, Checkpoint: linked.Checkpoint})
}
