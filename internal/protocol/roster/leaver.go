package roster

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/handoff"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	leaveEvery = time.Second
	// rejoinAfter is how long an evicted node waits for its successors before it seeks a new place anyway.
	rejoinAfter = 10 * time.Second
)

// Host is the rest of the node, as a Leaver sees it.
type Host interface {
	// Changed has the node look at its place again.
	Changed()
	// Leave takes the node's own notice as it would take a peer's.
	Leave(*peer.Leave)
}

// Leaver is a node's way out of a section, by its own wish or by eviction.
// The node has left only when no section seats it, its successors have activated, and they hold its mail.
type Leaver struct {
	env        *env.Env
	atlas      *atlas.Atlas
	trust      *trust.Trust
	standing   *term.Standing
	term       *term.Term
	host       Host
	joiner     *Joiner
	giver      *handoff.Giver
	successors *handoff.Successors

	left      bool
	timer     env.Timer
	polled    time.Time
	search    seatSearch
	notices   load.Repeat // of leaving, in this term
	inquiries load.Repeat // about the successors, in this term
}

// NewLeaver returns a node's way out. NoLostSeat says that the node has no seat of which its disk does not know.
func NewLeaver(
	p term.Parts, host Host, joiner *Joiner, giver *handoff.Giver, successors *handoff.Successors, noLostSeat bool,
) *Leaver {
	return &Leaver{
		env: p.Env, atlas: p.Atlas, trust: p.Trust, standing: p.Standing, term: p.Term,
		host: host, joiner: joiner, giver: giver, successors: successors,
		search: seatSearch{env: p.Env, atlas: p.Atlas, trust: p.Trust, over: noLostSeat},
	}
}

// Begin has the node repeat itself promptly under a new key.
func (l *Leaver) Begin() { l.notices, l.inquiries = load.Repeat{}, load.Repeat{} }

// CaughtUp notes that the node has caught up in a section that lists it. That is its only seat, unless it has drawn its
// address within a key's lifetime: by then any other section that still runs has evicted it, or has recalled it.
func (l *Leaver) CaughtUp() {
	if l.env.Now.Sub(l.joiner.drawn) >= l.env.Net.Params.Lifetime {
		l.search.over = true
	}
}

// Left reports whether the node has handed over and may exit.
func (l *Leaver) Left() bool { return l.left }

// Obstacle says what keeps a node that is leaving, and is otherwise empty. It asks the detector who is down.
func (l *Leaver) Obstacle(detector *health.Detector) string {
	if !l.standing.Leaving || l.left {
		return ""
	}
	switch t, listed := l.term, l.standing.Listed(); {
	case !listed && l.giver.Owes():
		return "it holds unread mail, and waits until a quorum of its section has that"
	case !listed && l.giver.HandingBack():
		return "it holds mail that its section has lost, and waits until the senders' sections have taken that back"
	case !listed && !l.search.over:
		return fmt.Sprintf("its disk may not know where it sits, so it asks each section, and waits for section %v",
			l.search.section())
	case !listed:
		return "it waits for its section to confirm that it has no seat, and that others hold its state"
	case len(t.Roster)-detector.Down(t.Roster) < t.Roster.Quorum():
		return "its section has no quorum, or it is cut off from that"
	case !t.MayShrink():
		return "its section is at its least size, so it waits for a newcomer or a merge"
	}
	return "it has given notice, and waits for its section's next key"
}

// Depart gives up the node's place for good. A section at its floor keeps the node until another can take its seat.
func (l *Leaver) Depart() {
	s := l.standing
	if !s.Leaving {
		l.joiner.assumeRequest()
	}
	s.Leaving = true
	l.joiner.stop()
	l.env.Set(&l.timer, leaveEvery, l.Depart)
	own := l.atlas.Own()
	if node, listed := own.Find(l.env.Self.Key); listed && own.Census != nil && !s.Placed {
		s.Placed, s.Address = true, node.Address // its search has found it
		l.atlas.Move(s.Address, chain.Neighbourhood)
		l.host.Changed()
	}
	if s.Listed() {
		l.giveNotice()
	} else {
		l.Unlisted()
	}
}

// giveNotice asks the members to release the node.
func (l *Leaver) giveNotice() {
	if !l.notices.Due(l.env.Now, l.env.Timeout(), term.Tick(l.env)) {
		return
	}
	leave := &peer.Leave{Node: l.env.Self.Key}
	leave.Signature = l.env.Sign(leave.Digest(l.env.Net, l.standing.Address))
	l.env.SendAll(l.term.Members, leave)
	l.host.Leave(leave)
}

// committed reports whether the node is leaving, and would gain nothing by going back to a lost seat first.
func (l *Leaver) committed() bool {
	return l.standing.Leaving && (l.standing.Listed() || l.search.over && !l.giver.Owes())
}

// Unlisted is for a node that its section's key does not list. The node serves its sealed state for as long as the
// successors need that. Then it goes, or joins again.
func (l *Leaver) Unlisted() {
	s, age := l.standing, l.env.Now.Sub(l.term.Began)
	awaited := func(key chain.Ref) bool { return !l.successors.TookOver(key) }
	over := !slices.ContainsFunc(s.Held, awaited) && !l.keepsAncestry()
	switch {
	case s.Leaving && over:
		l.finish()
	case over || (!s.Leaving && age >= rejoinAfter):
		l.joiner.Start()
	case l.env.Now.Sub(l.polled) >= leaveEvery:
		l.polled = l.env.Now
		if age >= l.env.Timeout() && l.inquiryDue() {
			l.askSuccessors()
		}
		if !s.Leaving {
			l.env.Set(&l.timer, leaveEvery, l.host.Changed)
		}
	}
}

// finish takes the next step for a leaver whose successors have activated.
func (l *Leaver) finish() {
	switch s := l.standing; {
	case l.giver.Owes():
		l.giver.Offer()
		if l.inquiryDue() {
			l.trust.Poll(l.atlas.Home(), nil)
		}
	case l.giver.HandingBack():
		if l.inquiryDue() {
			l.giver.HandBack()
			l.trust.Poll(l.atlas.Home(), nil)
		}
	case s.Placed && (l.joiner.mayBeAdmitted() || l.atlas.Own().Census == nil):
		l.joiner.withdraw()
	default:
		if move := !l.search.over && l.search.step(); move {
			s.Address = l.search.at // if the census there lists the node, it has the rest of the address
			l.atlas.Move(s.Address, chain.Neighbourhood)
		}
		l.left = l.search.over
	}
}

func (l *Leaver) inquiryDue() bool {
	return l.inquiries.Due(l.env.Now, l.env.Timeout(), 4*l.env.Timeout())
}

// keepsAncestry reports whether a leaver must stay until its successors have copied the section's ancestry.
// A node that has been evicted and has moved owes nothing to a section in which it never sat.
func (l *Leaver) keepsAncestry() bool {
	s := l.standing
	sat := slices.ContainsFunc(s.Held, func(key chain.Ref) bool { return key.Prefix.Contains(s.Address) })
	return s.Leaving && sat && l.trust.Needed()
}

// askSuccessors asks the members of the successors whether they have activated.
func (l *Leaver) askSuccessors() {
	for _, key := range l.standing.Held {
		if l.successors.TookOver(key) && !l.keepsAncestry() {
			continue
		}
		for _, head := range l.atlas.Heads(key.Prefix) {
			l.env.SendAll(l.atlas.Section(head).Members, l.trust.NewHello(true))
			l.trust.Poll(head.Prefix.First(), nil) // those members may have gone in their turn
		}
	}
}

// SearchHello counts a Hello toward the search for a lost seat.
func (l *Leaver) SearchHello(from quorum.PublicKey, hello *peer.Hello) {
	if !l.standing.Leaving || l.standing.Listed() {
		return
	}
	if confirmed := l.search.hello(from, hello); confirmed {
		l.Unlisted()
	}
}

// SuccessorHello counts a member that has activated under a key that succeeds one held here.
func (l *Leaver) SuccessorHello(from quorum.PublicKey, hello *peer.Hello) {
	follows := func(key chain.Ref) bool {
		return key.Prefix.Overlaps(hello.Head.Prefix) && key.Generation < hello.Head.Generation
	}
	if !hello.Serving || !slices.ContainsFunc(l.standing.Held, follows) {
		return
	}
	l.trust.Await(hello.Head, from, func() {
		counted := l.successors.NoteServing(from, hello.Head)
		if counted && l.term.Census != nil && !l.atlas.Settled() {
			l.Unlisted()
		}
	})
}
