package membership

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// This file is a member's part in closing a key, and leader.go is the leader's.
//
//	leader                          member
//	Prepare(snapshot)     ->        copies the snapshot, and goes on serving
//	Prepare(final one)    ->        does so again under a throttle, until all members are level (package precopy)
//	                      <-        Ready: its request to close
//	Close(a quorum's)     ->        seals, and freezes its state
//	                      <-        Report(frozen state)
//	proposes a successor, and the union of a quorum's reports as the closing state
//	                                prevotes once it holds that state, and has found that nothing is lost
//
// Any certificate under the key has an honest signer among any quorum of reports.

// asker is a member that has sent a Prepare.
type asker struct {
	key      quorum.PublicKey
	snapshot peer.Tree
	final    bool
	copy     *repair.Copy
	answered bool
	sibling  quorum.Hash   // that its answer named. It is answered again once the node holds more of the sibling.
	next     *peer.Prepare // the latest, until its snapshot takes the place of the one above
}

// Prepare answers a leader with this node's Ready, once it has copied the snapshot.
func (m *Membership) Prepare(from quorum.PublicKey, p *peer.Prepare) {
	t := m.term
	if m.early(from, p.Key, func() { m.Prepare(from, p) }) || !t.Roster.Has(from) {
		return
	}
	i := slices.IndexFunc(t.askers, func(a *asker) bool { return a.key == from })
	if i < 0 {
		i, t.askers = len(t.askers), append(t.askers, &asker{key: from})
	}
	t.askers[i].next = p
	m.approachSeat(t, &p.Snapshot)
	m.consider() // the same reason has most likely ripened here
	m.answerAskers()
}

// nextSnapshot turns to an asker's latest Prepare. A final snapshot is described by its changes from the first,
// so a light copy of the first is finished before: to start again from the top of the tree takes several round trips.
func (m *Membership) nextSnapshot(a *asker) {
	p := a.next
	if p == nil {
		return
	}
	if a.snapshot.Root != p.Snapshot.Root {
		if p.Snapshot.Base == a.snapshot.Root && a.copy.Running() && a.copy.Weight() <= allowance.Window {
			return
		}
		m.repair.Stop(a.copy)
		a.snapshot, a.copy = p.Snapshot, nil
	}
	a.final, a.answered, a.next = p.Final, false, nil
}

func (m *Membership) answerAskers() {
	t := m.term
	for _, a := range t.askers {
		m.nextSnapshot(a)
	}
	// A quorum's Readies seal the key, so a member gives none unless it knows that a handover is wanted.
	if !t.synced() || t.member && (!t.agreement.Active() || !m.keyCheck.passed) {
		return
	}
	for _, a := range t.askers {
		if a.answered && a.sibling == m.mirrored(t) {
			continue
		}
		// If its last Ready was missed, junk could otherwise cost it its seat. Too few can have been missed to seal the key with a third.
		missed := t.member && t.callers.Len() >= t.Roster.Witnesses()
		if waits := m.copying(t, a) || t.precopy.Holding(); waits && !missed {
			continue
		}
		if !m.mayRequest(t) {
			continue
		}
		a.answered, a.sibling = true, m.mirrored(t)
		if _, accepted := m.partner(); !accepted {
			m.knockNextDoor(t) // this may be the yield, and nobody tells a reserve of the sibling's keys
		}
		ready := &peer.Ready{Node: m.env.Self.Key, Sibling: a.sibling, Rooted: m.trust.Rooted(t.Ref)}
		if listed, _ := t.Find(ready.Node); listed.Contact != m.env.Self {
			ready.Moved = new(m.env.Self)
		}
		if t.member {
			m.request(t)
			m.passOnAnswers(t, chain.Contact{Key: a.key})
			m.passOnHeirs(t, chain.Contact{Key: a.key})
			ready.Time = m.env.Now.Truncate(time.Second) // so that a repeat is seldom signed again
			ready.Silent, ready.Recent, ready.Commitment = m.silent(), m.recentJoins(), m.commit(t)
			if m.Forgot && len(ready.Recent) < peer.MaxRecent {
				ready.Recent = append(ready.Recent, m.token())
			}
		}
		ready.Signature = m.env.Repeat(ready.Digest(m.env.Net, t.Ref.ID))
		m.env.Promise(chain.Contact{Key: a.key}, ready)
	}
}

// copying reports whether a snapshot is still being copied. That only shortens the pause, so it does not
// matter if it fails. Nor is it waited for once an honest leader has had a turn, or junk could put a handover off for ever.
func (m *Membership) copying(t *term, a *asker) bool {
	unseatable := !t.member && a.snapshot.Root == t.Root
	if t.phase == sealed || unseatable || t.precopy.Copying() {
		return false
	}
	own := a.key == m.env.Self.Key
	if a.copy == nil && !own && t.afford(a.key, comparison) {
		m.expand(a.key, &a.snapshot)
		a.copy = m.copyFrom(a.key, repair.Mend, a.snapshot.Root, quorum.Hash{})
	}
	if !t.member {
		return a.copy.Running()
	}
	round, _ := t.agreement.Round()
	late := int(round) >= t.Roster.Witnesses()
	if late || !a.copy.Running() || a.copy.Weight() > allowance.Window {
		t.precopy.Start()
	}
	if a.final && m.leader(t).Key == a.key && (own || a.copy != nil) {
		t.precopy.Snapshot(a.snapshot.Root, a.copy)
	}
	return a.copy.Running() && !late
}

// Level takes a member's word on how near it is to the others.
func (m *Membership) Level(from quorum.PublicKey, level *peer.Level) {
	t, again := m.term, func() { m.Level(from, level) }
	switch {
	case m.early(from, level.Key, again) || !t.member || !t.Roster.Has(from):
	case t.precopy == nil:
		m.atlas.Await(again)
	default:
		if t.precopy.Level(from, level); t.precopy.Started() && !t.agreement.Active() {
			t.agreement.Wake(m.env.Now)
			m.stirred = true
		}
	}
}

// Naming a tree takes a few bytes, and comparing or storing it far more, so each member has a ration for
// the term. It is counted in changes. Beyond it the member gets no shortcuts, which costs only time.
const (
	ration     = 2 * peer.MaxChanges
	comparison = 1024
)

// afford charges a member, and reports whether it is within its ration.
func (t *term) afford(member quorum.PublicKey, cost int) bool {
	spent := &t.spent[t.Roster.Seat(member)]
	*spent += cost
	return *spent <= ration
}

// expand stores a tree that a member has described.
func (m *Membership) expand(member quorum.PublicKey, tree *peer.Tree) {
	if m.term.afford(member, len(tree.Changes)) {
		m.repair.Expand(tree)
	}
}

// copyFrom starts to copy a member's tree.
func (m *Membership) copyFrom(member quorum.PublicKey, purpose repair.Purpose, root, from quorum.Hash) *repair.Copy {
	return m.copyReport(member, purpose, root, from, false)
}

// copyReport is copyFrom for a report, which may have to be weighed against the others.
func (m *Membership) copyReport(member quorum.PublicKey, purpose repair.Purpose, root, from quorum.Hash, thorough bool) *repair.Copy {
	sources := []chain.Contact{{Key: member}}
	return m.repair.Start(&repair.Copy{Purpose: purpose, Root: root, From: from, Scope: m.term.Prefix, Sources: sources, Thorough: thorough})
}

// request records that the member has asked to close. Others may seal on its word, so it must go on wanting a successor after a restart.
func (m *Membership) request(t *term) {
	if t.phase == serving {
		t.phase, m.Requested = requested, true
		m.save()
	}
}

// Close seals the key on a quorum's request, and reports to the leader.
func (m *Membership) Close(from quorum.PublicKey, c *peer.Close) {
	t := m.term
	if m.early(from, c.Key, func() { m.Close(from, c) }) || !t.Roster.Has(from) || t.agreement == nil {
		return
	}
	if t.phase != sealed {
		if err := requestedClose(m.env.Net, t.Trusted, t.Census, c.Readies); err != nil {
			m.env.Reject("request to close", err)
			return
		}
		t.readies = c.Readies
	}
	if c.Snapshot != t.snapshot && t.afford(from, comparison) {
		t.snapshot = c.Snapshot
	}
	if m.seal(t) && !c.SealOnly {
		m.env.Promise(chain.Contact{Key: from}, m.report(t))
	}
}

// seal stops the member signing under the key for good, and freezes its state. It fails if the disk has, or the state may not be whole yet.
func (m *Membership) seal(t *term) bool {
	if t.phase == sealed {
		return true
	}
	if !m.maySeal(t) {
		return false
	}
	m.atlas.Seal()
	frozen, err := m.repair.Commit(t.Prefix)
	if err != nil {
		return false
	}
	t.phase, m.Requested, m.Frozen = sealed, true, &frozen
	t.sealedIn, _ = t.agreement.Round()
	m.save()
	m.ledger.Retain(true)
	m.unmarked = slices.Clone(t.Members) // its report and its votes may go to the leader alone
	t.precopy.Sealed()
	m.stopSnapshots(t)
	// Mail waits from now on, so the leader has no more time than it needs to collect reports.
	m.restartRound(t)
	t.agreement.Wake(m.env.Now)
	m.env.Log.Debug("sealed", "key", t.Ref)
	return true
}

func (m *Membership) stopSnapshots(t *term) {
	for _, a := range t.askers {
		m.repair.Stop(a.copy)
	}
}

func (m *Membership) report(t *term) *peer.Report {
	if t.report == nil || t.report.State.Base != t.snapshot {
		t.report = &peer.Report{Key: t.Ref, State: m.repair.Furnish(*m.Frozen, t.snapshot)}
		t.report.Signature = m.env.Sign(peer.ReportDigest(m.env.Net, t.Ref.ID, *m.Frozen))
	}
	return t.report
}

// closeAll is for when the leader has been slow since the seal. It may have had only some members seal, and the rest do not know
// that mail waits. Or its reports were too large to copy in one turn, so those who will lead soon all start on them now.
//
// Any other, and a lagging one, only has the others seal. On full machines a repeat says nothing against the leader,
// and a report from each member to each would cost more than the whole handover.
func (m *Membership) closeAll(t *term, repeating bool) {
	round, _ := t.agreement.Round()
	failed := round > t.sealedIn
	slow := failed || repeating && !m.env.Lagging()
	switch {
	case t.phase != sealed || t.closedAll:
	case slow && !m.env.Lagging() && t.agreement.LeadsSoon():
		m.gatherReports(t)
	case slow && !t.sealedAll:
		t.sealedAll = true
		m.env.SendAll(t.Members, &peer.Close{Key: t.Ref, Snapshot: t.snapshot, Readies: t.readies, SealOnly: true})
	}
}

// gatherReports asks every member for its report.
func (m *Membership) gatherReports(t *term) {
	t.closedAll = true
	request := &peer.Close{Key: t.Ref, Snapshot: t.snapshot, Readies: t.readies}
	m.env.SendAll(t.Members, request)
	m.Close(m.env.Self.Key, request)
}

// Preview takes the description of a closing state. A reserve copies it, since it may be about to need it.
func (m *Membership) Preview(from quorum.PublicKey, p *peer.Preview) {
	t := m.term
	if !t.member {
		m.Prepare(from, &peer.Prepare{Key: p.Key, Snapshot: p.State})
		return
	}
	if p.Key != t.Ref || t.phase != sealed || m.leader(t).Key != from {
		return
	}
	m.expand(from, &p.State)
	if p.Large && !t.closedAll && !t.reports.settled {
		round, _ := t.agreement.Round()
		t.sharing = &round
		m.gatherReports(t)
		m.restartRound(t)
	}
}

// fetchesReports reports whether the member is fetching a large closing state from those who reported it, to spare the leader's line.
func (t *term) fetchesReports() bool {
	round, _ := t.agreement.Round()
	return t.sharing != nil && *t.sharing == round
}

// restartRound gives the leader its time afresh, as much as the member now allows.
func (m *Membership) restartRound(t *term) {
	t.agreement.Allow(m.allowance(t))
	t.agreement.Restart()
	m.stirred = true
}

func (m *Membership) leader(t *term) chain.Contact {
	_, seat := t.agreement.Round()
	return t.Members[seat].Contact
}

// review is a member's examination of one proposed closing state.
type review struct {
	value   quorum.Hash
	state   *repair.Copy
	own     *repair.Copy   // finds out whether it covers this member's frozen state
	reports []*repair.Copy // if it does not, whether it covers the reports
	refused bool
	// overfills says that the state has more than the member has room for.
	overfills bool
}

func (m *Membership) stopReview(t *term) {
	for _, c := range append(t.review.reports, t.review.state, t.review.own) {
		m.repair.Stop(c)
	}
	t.review = review{}
}

// holdsState reports whether the member may prevote for a proposal's closing state, and otherwise works towards that.
//
// It must hold all of the state, and know that the state covers the reports of a quorum. Usually
// it is enough that the state covers its own: if that is so at every honest member of a quorum
// that prevotes, their frozen states are such reports. Only a member that holds more looks at the leader's,
// or one whose mail the state would destroy, or add to, on evidence that has expired.
func (m *Membership) holdsState(t *term, value quorum.Hash, p *Proposal) bool {
	t.readies = membersOf(t.Roster, p.Readies)
	if !m.seal(t) || t.fetchesReports() {
		return false
	}
	r, leader := &t.review, m.leader(t).Key
	if r.value != value {
		m.stopReview(t)
		r.value, r.state = value, m.copyFrom(leader, repair.Proposal, p.State, *m.Frozen)
	}
	if r.refused || !r.state.Complete() {
		return false
	}
	if r.own == nil {
		roots, err := m.roots(t, p)
		r.refused = err != nil || roots != p.Roots
		r.own = m.copyFrom(leader, repair.Cover, *m.Frozen, p.State)
		r.overfills = m.repair.Overfills(p.State, *m.Frozen)
	}
	// One member can report all that the others have turned away. So a state that does not fit waits until an honest leader has had a turn.
	if round, _ := t.agreement.Round(); r.overfills && int(round) < t.Roster.Witnesses() {
		return false
	}
	if r.own.Running() || r.own.Complete() && !r.state.NeedsWitnesses() {
		return r.own.Complete() && !r.refused
	}
	if !r.refused && r.reports == nil {
		r.refused = p.reported(m.env.Net, t.Trusted) != nil
		for _, report := range p.Reports {
			r.reports = append(r.reports, m.copyReport(leader, repair.Cover, report.State, p.State, true))
		}
	}
	incomplete := func(c *repair.Copy) bool { return !c.Complete() }
	compared := !r.refused && !slices.ContainsFunc(r.reports, incomplete)
	return compared && m.repair.Witnessed(r.state, r.reports) && (r.own.Complete() || m.repair.Satisfies(r.reports, m.givenUp(t, p)))
}

// givenUp counts the members that have no report in a proposal, and that the operator has told this node not to wait for.
// The word is void for one that has been heard since, which may have signed for more.
func (m *Membership) givenUp(t *term, p *Proposal) (count int) {
	for seat := range m.named(t).All() {
		if f := m.fellows[t.Roster[seat]]; f != nil && f.heard.IsZero() && !slices.ContainsFunc(p.Reports, func(r Reported) bool { return r.Seat == seat }) {
			count++
		}
	}
	return count
}

// roots returns the states with which a proposal's keys start. They follow from the closing state.
func (m *Membership) roots(t *term, p *Proposal) (roots [2]quorum.Hash, err error) {
	state, err := m.repair.Prune(p.State, t.Prefix, p.Birth)
	if err != nil {
		return roots, err
	}
	switch p.Kind {
	case chain.Split:
		for side := 0; side < 2 && err == nil; side++ {
			roots[side], err = m.repair.Select(state, t.Prefix.Child(side))
		}
	case chain.Absorb:
		roots[0], err = m.repair.Absorb(state, t.mirror.Root, t.Prefix.Sibling(), p.Birth)
	default:
		roots[0] = state
	}
	return roots, err
}
