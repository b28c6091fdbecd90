package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/precopy"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// heralds is how many members tell each reserve of a new key.
	heralds = 3
	// strandedAfter is how long a restarted member waits for a quorum before it sets about serving readers without one.
	strandedAfter = 10 * time.Second
)

// phase is how far a node has come under one key. A reserve gets no further than serving.
// It only advances, but for a distant reserve that nears a seat, which starts again.
type phase uint8

const (
	// adopting: it is fetching the root that the key's link names.
	adopting phase = iota
	// catchingUp: its disk may be an old one, so it is copying what others have stored since that root.
	catchingUp
	// serving: it is level with its section and, if it is a member, signs.
	serving
	// requested: it has asked to close the key, and signs until a quorum has.
	requested
	// sealed: it signs no more mail, and is agreeing on the successor and the closing state.
	sealed
)

// term is the node's time under one key.
type term struct {
	atlas.Section
	phase   phase
	began   time.Time
	shaped  time.Time // when the first term under this prefix began
	wanted  time.Time // when it first had a reason for a successor
	member  bool
	distant bool // it is a reserve that copies no mail
	follows bool // on another that the node has served under
	shed    bool // no streams from beyond the section are left

	notices   load.Repeat // that this node is leaving
	inquiries load.Repeat // about its successors, once the key does not list it

	adoption *repair.Copy
	survey   *repair.Survey
	late     env.Timer // runs until the node gives up waiting for a quorum to catch up with

	// If the node has forgotten what it signed, it follows the others in an inquest.
	inquest  *repair.Survey
	pleading bool // it has asked for a new key
	sealing  bool // it would seal, if it could report
	renewing bool // it or another such member waits for a new key

	// qualms goes on with the survey of a member that has restarted, for as long as it may have sealed or voted.
	qualms  *repair.Survey
	unsure  quorum.Seats // whose ballots have said so, as they may after an answer that did not
	sounded time.Time    // when it probed the members, to see whether enough are up for it to vote

	bequests []*bequest // of evicted members

	mirror    *repair.Copy // of the sibling's state
	mirroring quorum.Hash  // the sibling's key or yielding statement that names that state
	knockedAt chain.Ref    // the last of the sibling's keys under which the node has asked for a place
	passedOn  []peer.Join  // to each leader, so an absorption must list them

	answers map[quorum.PublicKey]*peer.Ready // of reserves, to this member's roll call
	callers quorum.Seats                     // whose roll calls this member has answered

	precopy   *precopy.Precopy // from a member's activation on
	askers    []*asker
	snapshot  quorum.Hash  // that the last Close named
	readies   []peer.Ready // on which it sealed
	sealedIn  uint32       // the round of the agreement
	report    *peer.Report
	closedAll bool    // it has asked every member for its report
	sealedAll bool    // it has asked every member to seal
	sharing   *uint32 // the round in which it fetches the reports before the proposal, until it holds a quorum's
	reports   reports
	review    review
	spent     [quorum.MaxSeats]int // of each member's ration

	agreement  *agreement.Agreement
	wake       env.Timer // for the agreement
	reconsider env.Timer // for seeing whether one is needed
	judged     map[quorum.Hash]bool
	gathering  *gathering
	slack      time.Duration                  // for load: see updateSlack
	slow       [quorum.MaxSeats]time.Duration // what each member has said of its disk

	nonce      *quorum.Nonce // for a share of the link
	commitment *quorum.Commitment

	decided   *chain.Statement
	linkVotes map[quorum.PublicKey]*peer.LinkVote // that came before the decision
	tally     *quorum.Tally
	link      *chain.Link
	resend    env.Timer
	voters    quorum.Seats
	impatient bool      // the link no longer waits for shares
	collects  bool      // others send their votes to this node alone, and wait for the link
	shares    env.Timer // for how long the link waits to be joint
}

func (t *term) synced() bool { return t.phase >= serving }

// begin ends the last term and starts one under a new key.
func (m *Membership) begin(own atlas.Section) {
	last := m.term
	m.repair.Rebase(chain.Ref{})
	for _, timer := range []*env.Timer{&last.late, &last.wake, &last.reconsider, &last.resend, &last.shares, &last.reports.grace} {
		m.env.Stop(timer)
	}
	m.stopGathering()
	last.precopy.Stop()
	m.repair.Without = m.without.Under(own.Generation)
	t := &term{
		Section: own, began: m.env.Now, member: own.Roster.Has(m.env.Self.Key),
		judged: map[quorum.Hash]bool{}, linkVotes: map[quorum.PublicKey]*peer.LinkVote{}, answers: map[quorum.PublicKey]*peer.Ready{},
	}
	if m.term, t.shaped = t, t.began; last.Key != nil && last.Prefix == own.Prefix {
		t.shaped = last.shaped
	}
	if last.Key != nil && last.Ref != own.Ref {
		m.succeed(last)
	}
	if !t.member {
		m.atlas.Unseat()
	}
	if m.askForPads(); own.Census == nil {
		return // it is being fetched, and the term begins again with it
	}
	m.roll(own.Census)
	m.admissible() // or one that was admitted, and soon leaves, would be admitted again
	node, present := own.Census.Find(m.env.Self.Key)
	if !present {
		return
	}
	m.outlive(t)
	m.keepWanting(last)
	if node.Address != m.Address {
		m.forget()
		m.Address = node.Address // the section's word counts, if this disk has an older story
		m.save()
		m.atlas.Move(m.Address, chain.Neighbourhood)
	}
	if _, hosting := m.guest(); !hosting {
		clear(m.heirs)
	}
	m.setDistant(t, m.farFromSeat(t))
	based := m.Adopted != (chain.Ref{}) && m.atlas.Table.Based()
	if own.Interim() && m.Adopted != t.Ref && based {
		// The ledger has grown from this very root, and all its evidence still counts.
		m.Adopted, m.Requested, m.Frozen = t.Ref, false, nil
		m.save()
	}
	if m.Adopted != t.Ref || !m.atlas.Table.Based() {
		m.startAdoption(t)
	}
	m.catchUp(t)
}

// succeed notes a change of key, and tells those who took no part in it.
func (m *Membership) succeed(last *term) {
	t, counters := m.term, &m.env.Counters
	if !last.Prefix.Overlaps(t.Prefix) || (!last.member && !last.synced()) {
		return
	}
	t.follows = true
	m.env.Log.Info("new section key", "key", t.Ref, "members", len(t.Roster))
	counters.Handovers++
	switch {
	case t.Prefix.Len() > last.Prefix.Len():
		counters.Splits++
	case t.Prefix.Len() < last.Prefix.Len():
		counters.Merges++
	}
	if m.fruitless++; t.Key.Census != last.Key.Census || t.Pledge != last.Pledge || t.Birth.Sub(last.Birth) >= m.env.Net.Params.Renewal {
		m.fruitless = 0
	}
	if last.link != nil {
		if _, kept := m.atlas.Successor(last.Ref.ID); !kept {
			// Fakes pushed it out while it awaited a checkpoint, and only this section keeps its history.
			m.atlas.Accept(&chain.Proof{Links: []chain.Link{*last.link}})
		}
		others := slices.DeleteFunc(slices.Concat(last.Nodes(), t.Nodes()), func(node chain.Node) bool {
			told := last.Roster.Has(node.Key) && last.link.Kind != chain.Yield
			return told || trust.Rank(last.Roster, m.env.Self.Key, node.Key) >= heralds
		})
		m.env.SendAll(distinct(others), m.trust.Greeting(false))
	}
}

func distinct(nodes []chain.Node) []chain.Node {
	seen := map[quorum.PublicKey]bool{}
	return slices.DeleteFunc(nodes, func(node chain.Node) bool {
		repeat := seen[node.Key]
		seen[node.Key] = true
		return repeat
	})
}

// sources returns the nodes that should hold the root of a section's key.
// Those who signed its link come first, since most of them have had to fetch it.
func (m *Membership) sources(section atlas.Section) (sources []chain.Contact) {
	var signers []chain.Node
	rest := slices.Clone(section.Members)
	parents, _ := m.atlas.Parents(section.Key)
	for _, parent := range parents {
		link, _ := m.atlas.Successor(parent.Ref.ID)
		for _, node := range m.atlas.Section(parent).Members {
			if link != nil && link.Kind != chain.Yield && link.Certificate.Signers.Has(parent.Roster.Seat(node.Key)) {
				signers = append(signers, node)
			}
			rest = append(rest, node)
		}
	}
	for _, nodes := range [][]chain.Node{signers, rest} {
		m.env.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	for _, node := range distinct(slices.Concat(signers, rest)) {
		if node.Key != m.env.Self.Key {
			sources = append(sources, node.Contact)
		}
	}
	return sources
}

// catchUp takes a node that is listed through the phases before it serves.
func (m *Membership) catchUp(t *term) {
	if t.Census == nil || !m.atlas.Settled() {
		return
	}
	if t.phase == adopting && (t.adoption.Complete() || t.adoption == nil) {
		m.adopt(t)
	}
	if t.phase != catchingUp {
		return
	}
	if t.survey == nil || t.survey.Complete() {
		m.activate(t)
	} else if !t.late.Running() {
		m.witness(t)
	}
}

// adopt notes that the ledger covers the key's root or, at a distant reserve, that it has grown from none.
func (m *Membership) adopt(t *term) {
	adopted := t.Ref
	if t.distant {
		adopted = chain.Ref{}
		m.atlas.Rebase()
	}
	if m.Adopted != adopted {
		m.Adopted, m.Requested, m.Frozen = adopted, false, nil
		m.save()
		m.ledger.Retain(false)
		m.ledger.ConfirmOutboxes()
	}
	t.phase = catchingUp
	m.repair.Rebase(adopted)
	if m.current || t.distant {
		return
	}
	decided := func() bool {
		_, decided := m.votes(t).Decision()
		return decided
	}
	if !m.innocent && m.attainment.outgrown(t, decided) {
		m.env.Log.Warn("this node's store is from when it was alone or among few under an earlier key, so it waits for its network; if that does not find it, give it --seed")
		m.forget()
		m.save()
	}
	m.survey(t)
	m.env.Set(&t.late, strandedAfter, func() { m.catchUp(t) })
}

// witness keeps a section readable that has lost its quorum. The node has synced with enough members to meet
// every quorum, though not to be sure that one of those is honest and remembers. It signs toward no receipt.
func (m *Membership) witness(t *term) {
	enough := t.member && t.survey.Copied() >= t.Roster.Witnesses()
	if enough && !m.Forgot && m.Frozen == nil && t.link == nil && !m.atlas.Witnessing() {
		m.atlas.Witness()
	}
}

func (m *Membership) activate(t *term) {
	late := t.survey == nil && m.atlas.Age(t.Key) > m.tickEvery()
	m.assure(t)
	m.checkKey(t)
	t.phase = serving
	m.env.Stop(&t.late)
	if t.member {
		if !slices.Contains(m.Held, t.Ref) {
			m.Held = slices.DeleteFunc(m.Held, func(key chain.Ref) bool { return t.Prefix.Covers(key.Prefix) })
			m.Held = append(m.Held[max(0, len(m.Held)+1-maxHeld):], t.Ref)
			m.save()
		}
		if t.survey != nil && !m.innocent && !m.Forgot {
			t.qualms = m.repair.Follow(t.survey)
			m.dispel(t)
		}
		if m.Forgot {
			m.atlas.Seal() // it only helps to close the key
		} else if m.atlas.Activate(); !m.current || t.qualms != nil {
			m.atlas.Seal() // the key has been decided or is being closed, and the seal may be what it has forgotten
		}
		m.repair.Announce()
		m.resume(t)
		m.env.Log.Debug("activated", "key", t.Ref, "took", m.env.Now.Sub(t.began))
		// Those who left wait to hear this before they go, so it must be true after a crash too.
		hello := m.trust.Greeting(false)
		hello.Serving = true
		m.env.PromiseAll(m.departed(t), hello)
	} else {
		m.atlas.StandBy()
	}
	if m.Forgot {
		m.inquire(t)
	}
	if late {
		m.repair.Nudge() // the others have been storing mail since that root
	}
	m.Changed()
}

// resume puts a member back in the phase that it had reached before a restart, before anything can be signed.
func (m *Membership) resume(t *term) {
	t.precopy = precopy.New(m.env, m.repair, m.book, &t.Section)
	switch {
	case m.Frozen != nil:
		t.phase = sealed
		t.precopy.Stop()
		m.atlas.Seal()
	case m.Requested:
		t.phase = requested
	}
	t.agreement, m.stirred = m.savedAgreement(t), true
	if m.Forgot || t.qualms != nil {
		t.agreement.Beware()
		m.weighQualms(t)
	}
	if m.Requested {
		t.agreement.Wake(m.env.Now)
	}
	if t.link != nil {
		m.seal(t)
	}
	m.Flush()
}

// departed returns those who hold state that they may drop once a quorum has activated: the
// parents' members who are no longer in the section or, after a split, all of them.
func (m *Membership) departed(t *term) (nodes []chain.Node) {
	parents, _ := m.atlas.Parents(t.Key)
	for _, parent := range parents {
		for _, node := range m.atlas.Section(parent).Members {
			if _, stays := t.Find(node.Key); !stays || !t.Prefix.Covers(parent.Prefix) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// early reports whether a message is not for the present term. One for a later
// term waits for it, and the sender of one for an earlier term is told.
func (m *Membership) early(from quorum.PublicKey, key chain.Ref, again func()) bool {
	t := m.term
	switch {
	case !m.Placed || !key.Prefix.Contains(m.Address):
	case key == t.Ref && t.Census != nil:
		return false
	case key.Generation < t.Ref.Generation:
		m.env.Mention([]chain.Node{{Contact: chain.Contact{Key: from}}}, m.trust.Greeting(false))
	default:
		m.atlas.Await(again)
		if key != t.Ref && key != m.atlas.Own().Ref {
			m.trust.Await(key, from, func() {})
		}
	}
	return true
}
