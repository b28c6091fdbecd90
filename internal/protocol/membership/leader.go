package membership

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A leader first repeats a question after gatherFor, and waits that long for stragglers once a quorum is ready.
	gatherFor = 400 * time.Millisecond
	// prepareFor is added to a round until the key is sealed, for copying the snapshot.
	// A leader waits up to that long if it cannot yet do what it wants.
	prepareFor = 3 * time.Second
	// A snapshot is described by its changes from the key's root if they are so few.
	// The final one is described by its changes from that, and there is less time to fetch them.
	snapshotChanges, finalChanges = 256, 1024
)

// gathering is a leader's turn. It collects Readies, drafts a successor from them, and then collects reports.
type gathering struct {
	since       time.Time
	quorate     time.Time // when a quorum had sent Readies
	prepare     *peer.Prepare
	readies     []peer.Ready
	commitments map[quorum.PublicKey]*quorum.Commitment
	draft       *Proposal
	timer       env.Timer
	patience    env.Timer // for the reports on which it depends whether leavers can go
	impatient   bool
	asking      load.Repeat // of the present question
}

// lead starts a turn or, once the throttle is on, renews its snapshot.
func (m *Membership) lead(t *term) {
	snapshot, err := m.repair.Commit(t.Prefix)
	if err != nil {
		return
	}
	base, limit := t.Root, snapshotChanges
	if g := t.gathering; g != nil {
		base, limit = g.prepare.Snapshot.Root, finalChanges
	} else {
		t.gathering = &gathering{since: m.env.Now, commitments: map[quorum.PublicKey]*quorum.Commitment{}}
	}
	t.gathering.prepare = &peer.Prepare{Key: t.Ref, Snapshot: m.repair.Describe(snapshot, base, limit), Final: m.book.Throttle.Imposed()}
	t.gathering.asking = load.Repeat{}
	m.gather(t)
}

// gather asks for what the turn still lacks, ever more rarely.
func (m *Membership) gather(t *term) {
	g := t.gathering
	m.env.Set(&g.timer, gatherFor, func() {
		if g.draft != nil || !m.draft(t) {
			m.gather(t)
		}
	})
	if g.asking.Due(m.env.Now, gatherFor+m.loadSlack(), 4*m.env.Timeout()) {
		m.ask(t)
	}
	if g.draft != nil {
		m.propose(t)
	}
}

// ask sends the turn's present question: Prepare until there is a draft, and then Close.
func (m *Membership) ask(t *term) {
	g := t.gathering
	if g.draft == nil {
		if yield, ok := m.yielded(t); ok {
			m.env.SendAll(t.Members, &peer.Half{Parent: yield.Parent}) // the sibling may have died before it told them all
		}
		seatable, rest := m.seatable(t)
		m.env.SendAll(seatable, g.prepare)
		m.env.SendAll(rest, &peer.Prepare{Key: t.Ref, Snapshot: peer.Tree{Root: t.Root}})
		if t.phase == sealed && len(t.readies) > 0 && !t.reports.settled {
			m.askForReports(t, t.snapshot, t.readies) // mail waits, and this saves a round trip
		}
		m.Prepare(m.env.Self.Key, g.prepare)
		return
	}
	m.askForReports(t, g.prepare.Snapshot.Root, membersOf(t.Roster, g.draft.Readies))
}

// askForReports sends Close to the members whose reports this node lacks.
func (m *Membership) askForReports(t *term, snapshot quorum.Hash, readies []peer.Ready) {
	request := &peer.Close{Key: t.Ref, Snapshot: snapshot, Readies: readies}
	for seat, member := range t.Members {
		if r := t.reports.bySeat[seat]; r == nil || r.copy.Failed() {
			t.reports.bySeat[seat] = nil
			m.env.Send(member.Contact, request)
		}
	}
}

// seatable divides the section's nodes into those that the next key may well seat, and the reserves that need copy nothing before it.
func (m *Membership) seatable(t *term) (seatable, rest []chain.Node) {
	nodes := t.Nodes()
	seats := m.env.Net.Params.MaxSeats + len(m.silent()) + len(m.leaves)
	if wish, _ := m.wish(); wish == chain.Split || seats >= len(nodes) {
		return nodes, nil
	}
	return nodes[:seats], nodes[seats:]
}

func (m *Membership) stopGathering() {
	if g := m.term.gathering; g != nil {
		m.env.Stop(&g.timer)
		m.env.Stop(&g.patience)
		m.term.gathering = nil
	}
}

// Ready takes a node's answer to a Prepare. A reserve's may also be passed on by a member.
func (m *Membership) Ready(from quorum.PublicKey, ready *peer.Ready) {
	t, node := m.term, ready.Node
	g, f := t.gathering, m.fellows[node]
	drafting := g != nil && g.draft == nil
	awaited := from == node && (drafting || f != nil && f.called)
	passedOn := drafting && t.Roster.Has(from) && !t.Roster.Has(node) && !hasReady(g.readies, node)
	if !awaited && !passedOn {
		return
	}
	// Only members' reports count, and enough of the reserves' would overfill a proposal.
	if len(ready.Silent)+len(ready.Recent) > 0 && !t.Roster.Has(node) {
		return
	}
	if _, ok := t.Find(node); !ok || !m.env.Net.Signed(node, ready.Digest(m.env.Net, t.Ref.ID), ready.Signature) {
		return
	}
	if m.noteAnswer(t, ready); !drafting {
		return
	}
	g.commitments[node], ready.Commitment = ready.Commitment, nil
	g.readies = append(slices.DeleteFunc(g.readies, func(old peer.Ready) bool { return old.Node == node }), *ready)
	m.draft(t)
}

// draft chooses the most that the Readies at hand allow, unless more is worth waiting for,
// and reports whether it has. From then on the turn is about closing the key.
func (m *Membership) draft(t *term) bool {
	g := t.gathering
	// A node that has gone since it gave its Ready must not count toward the next roster's quorum.
	readies := slices.DeleteFunc(slices.Clone(g.readies), func(ready peer.Ready) bool { return m.absent(ready.Node) })
	p := Proposal{Readies: readies, Leaves: slices.Clone(m.leaves)}
	if len(membersOf(t.Roster, p.Readies)) < t.Roster.Quorum() {
		return false
	}
	p.Birth = m.birth(t, &p)
	if g.quorate.IsZero() {
		g.quorate = m.env.Now
	}
	stragglers := slices.ContainsFunc(t.Nodes(), func(node chain.Node) bool { return !p.ready(node.Key) && !m.absent(node.Key) })
	if stragglers && m.env.Now.Sub(g.quorate) < gatherFor {
		return false
	}
	knocking := m.admissible()
	for _, join := range knocking {
		if len(p.Joins) < maxJoins && p.recent(t.Roster, join.Digest(m.env.Net)) {
			p.Joins = append(p.Joins, join)
		}
	}
	wish, wanted := m.wish()
	if t.Allows(chain.Ask) && wish == chain.Change && m.starves(t, &p) {
		wish = chain.Ask
	}
	if wish != chain.Split {
		p.Readies = m.prudent(t, &p)
	}
	best := m.feasible(t, p, wish)
	// Those who woke this node may know of a newcomer or a leaver that has yet to reach it.
	needless := !t.renewing && m.atlas.Age(t.Key) < m.env.Net.Params.Renewal
	hopeful := wanted || stragglers || needless || len(knocking) > len(p.Joins)
	inTime := t.phase != sealed && m.env.Now.Sub(g.since) < prepareFor+m.loadSlack()/2
	if best.Kind != wish && hopeful && inTime {
		return false
	}
	g.draft, g.asking = &best, load.Repeat{}
	m.gather(t)
	return true
}

func (m *Membership) birth(t *term, p *Proposal) time.Time {
	return timer.Later(t.Birth, chain.Millis(timer.Earlier(m.env.Now, p.latestBirth(t.Trusted))))
}

// missing reports whether a node may have crashed by now. A power cut breaks no connection, so a member must have reported.
// One that has outstayed an eviction is alive, and must not keep the leavers for ever.
func (m *Membership) missing(node quorum.PublicKey) bool {
	t := m.term
	unheard := t.Roster.Has(node) && !t.reports.heard.Has(t.Roster.Seat(node))
	return m.absent(node) || unheard && m.env.Now.Sub(m.noticed) < 2*m.env.Net.Params.Silence
}

// detained returns how many leavers must keep their seats for now, because some members are missing that are not yet
// evicted. It is the fewest that leave each new roster some slack or, failing that, as much of it as can be had.
func (m *Membership) detained(t *term, p Proposal, missing func(quorum.PublicKey) bool) (count int) {
	if len(p.Leaves) == 0 {
		return 0
	}
	most := math.MinInt
	for p.Detained = 0; p.Detained <= len(p.Leaves) && most < slack; p.Detained++ {
		_, censuses, err := p.Outcome(m.env.Net, t.Trusted, t.Census)
		if err != nil {
			continue
		}
		spare := slack
		for _, next := range censuses {
			roster := next.Roster()
			if up := len(slices.DeleteFunc(slices.Clone(roster), missing)); up < len(roster) {
				spare = min(spare, up-roster.Quorum())
			}
		}
		if spare > most {
			most, count = spare, p.Detained
		}
	}
	return count
}

// prudent leaves out the Readies of reserves that wait behind one that is not ready.
// To seat them is to seat it too, and if it is dead the section may lose its quorum.
// One that has outstayed an eviction is alive, and must not keep the seats empty for ever.
func (m *Membership) prudent(t *term, p *Proposal) []peer.Ready {
	gone := p.gone(t.Roster)
	first := slices.IndexFunc(t.Census.Reserves, func(node chain.Node) bool { return !p.ready(node.Key) && !slices.Contains(gone, node.Key) })
	if first < 0 || (!m.vacant.IsZero() && m.env.Now.Sub(m.vacant) > 2*m.env.Net.Params.Silence) {
		return p.Readies
	}
	behind := chain.Census{Reserves: t.Census.Reserves[first:]}
	return slices.DeleteFunc(slices.Clone(p.Readies), func(ready peer.Ready) bool {
		_, waits := behind.Find(ready.Node)
		return waits
	})
}

// feasible returns the first that can be done of what is wished, a plain change, and a renewal, which always can.
func (m *Membership) feasible(t *term, p Proposal, wish chain.Kind) Proposal {
	for _, kind := range []chain.Kind{wish, chain.Change} {
		try := p
		try.Kind = kind
		m.pledge(t, &try)
		statement, _, err := try.Outcome(m.env.Net, t.Trusted, t.Census)
		if err != nil || m.timely(t, &try) != nil {
			continue
		}
		if kind != chain.Change || statement.Children[0].Census != t.Key.Census {
			return try
		}
	}
	return Proposal{Kind: chain.Renew, Readies: membersOf(t.Roster, p.Readies)}
}

// Report copies a sealed member's state, until this node holds those of a quorum.
func (m *Membership) Report(from quorum.PublicKey, report *peer.Report) {
	t := m.term
	again := func() { m.Report(from, report) }
	if m.early(from, report.Key, again) || !t.Roster.Has(from) {
		return
	}
	if t.phase != sealed {
		m.atlas.Await(again)
		return
	}
	seat := t.Roster.Seat(from)
	first := !t.reports.heard.Has(seat)
	t.reports.heard = t.reports.heard.With(seat)
	if t.reports.bySeat[seat] != nil || t.reports.settled {
		if g := t.gathering; first && g != nil && g.patience.Running() {
			m.propose(t)
		}
		return
	}
	if !m.env.Net.Signed(from, peer.ReportDigest(m.env.Net, t.Ref.ID, report.State.Root), report.Signature) {
		return
	}
	t.reports.bySeat[seat] = &heardReport{Reported: Reported{seat, report.State.Root, report.Signature}}
	if from != m.env.Self.Key {
		m.expand(from, &report.State)
		t.reports.bySeat[seat].copy = m.copyReport(from, repair.Report, report.State.Root, *m.Frozen, t.reports.thorough)
	}
	m.propose(t)
}

// propose ends the turn once this node holds the reports of a quorum. It takes the lightest, since all must fetch them,
// and if those are heavy it waits a little for others. A member that is fetching a large proposal waits in the same way.
func (m *Membership) propose(t *term) {
	g := t.gathering
	m.weighReports(t)
	reports, weight := t.reports.lightest(t.Roster.Quorum())
	if len(reports) < t.Roster.Quorum() {
		return
	}
	if t.reports.thorough {
		reports, _ = t.reports.lightest(len(t.Roster))
	} else if !m.settleReports(t, weight) {
		return
	}
	if t.fetchesReports() {
		t.sharing = nil
		m.restartRound(t)
	}
	if g == nil || g.draft == nil {
		return
	}
	p := *g.draft
	// Members may have crashed since the draft. If it matters, those who are only slow get a moment to show that they have not.
	if p.Detained = m.detained(t, p, m.missing); !g.impatient && p.Detained != m.detained(t, p, m.absent) {
		if !g.patience.Running() {
			m.env.Set(&g.patience, gatherFor+m.loadSlack()/4, func() {
				g.impatient = true
				m.propose(t)
			})
		}
		return
	}
	p.Birth, p.Reports = m.birth(t, &p), reports
	if sibling, ok := m.partner(); ok && p.Kind == chain.Absorb {
		p.Heirs = m.heirsOf(t, sibling) // members whose Readies came late may have passed on more
	}
	ready, err := m.closingState(t, &p)
	if ready {
		p.Roots, err = m.roots(t, &p)
	}
	if err != nil {
		m.env.Log.Error("cannot work out the closing state", "key", t.Ref, "err", err)
	}
	if err != nil || !ready {
		return
	}
	p.Plan = m.plan(t, &p)
	snapshot := g.prepare.Snapshot.Root
	preview := &peer.Preview{Key: t.Ref, State: m.repair.Furnish(p.State, snapshot)}
	preview.Large = m.repair.Weigh(p.State, snapshot, allowance.Window) > allowance.Window
	seatable, _ := m.seatable(t)
	m.env.PromiseAll(seatable, preview) // as a promise, so that it goes just ahead of the proposal
	m.stopGathering()
	t.agreement.Propose(m.env.Now, wire.Encode(&p))
	m.stirred = true
}

// settleReports stops the copying of further reports, unless those are worth waiting for, and says whether it has.
func (m *Membership) settleReports(t *term, weight int64) bool {
	running := t.reports.copies()
	heavy := len(running) > 0 && (weight > allowance.Window || t.fetchesReports())
	if !t.reports.settled && (heavy || weight >= overfilling) {
		if !t.reports.grace.Running() {
			m.env.Set(&t.reports.grace, m.env.Timeout()/2, func() {
				t.reports.settled = true
				m.Copied()
			})
		}
		return false
	}
	t.reports.settled = true
	for _, c := range running {
		m.repair.Stop(c)
	}
	return true
}

// closingState fills in the union of a proposal's reports, and says whether it could yet.
// If evidence that has expired would destroy mail, it goes by all the reports that it can get.
func (m *Membership) closingState(t *term, p *Proposal) (ready bool, err error) {
	states := make([]quorum.Hash, len(p.Reports))
	for i, report := range p.Reports {
		states[i] = report.State
	}
	if p.State, err = m.repair.Union(*m.Frozen, states); err != nil {
		return false, err
	}
	contested, err := m.repair.Contested(p.State, states)
	switch {
	case err != nil:
		return false, err
	case len(contested) == 0:
	case !t.reports.thorough:
		m.recopyReports(t)
		return false, nil
	default:
		if p.State, ready, err = m.repair.Spare(p.State, contested, states, m.givenUp(t, p)); !ready {
			return false, err
		}
	}
	p.State, err = m.repair.Quarantine(p.State, states)
	return err == nil, err
}

// recopyReports asks for every report again, since a copy passes over the records that this node's own cover.
func (m *Membership) recopyReports(t *term) {
	m.env.Log.Warn("evidence under an expired key would destroy mail, so the handover waits for enough reports to do without it; see `lanternet status`", "key", t.Ref)
	for _, c := range t.reports.copies() {
		m.repair.Stop(c)
	}
	m.env.Stop(&t.reports.grace)
	t.reports.bySeat, t.reports.settled, t.reports.thorough = [quorum.MaxSeats]*heardReport{}, false, true
	t.gathering.asking = load.Repeat{}
	m.gather(t)
}
