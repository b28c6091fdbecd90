package handover

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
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
	// The final snapshot is described by its changes from the first, and there is less time to fetch them.
	snapshotChanges, finalChanges = 256, 1024
)

// proposer is a member's part as the leader of a round of the agreement. It collects Readies, has a successor drafted
// from them, collects reports, and proposes. It proposes only a closing state that it holds whole.
type proposer struct {
	env      *env.Env
	repair   *repair.Repair
	book     *allowance.Book
	term     *term.Term
	merge    *merge.Merge
	calls    *roster.RollCall
	timeouts *timeouts
	preparer *preparer
	drafter  *drafter
	sealer   *sealer
	reports  *reports
	reviewer *reviewer
	linker   *linker

	turn *turn // nil unless the member leads
}

// turn is one attempt to propose.
type turn struct {
	readiness
	prepare     *peer.Prepare
	commitments map[quorum.PublicKey]*quorum.Commitment
	draft       *successor.Proposal // once it is set, the turn is about closing the key
	timer       env.Timer
	asking      load.Repeat // of the present question
	stragglers  env.Timer   // for the reports on which it depends whether leavers can go
	waited      bool        // that timer has run
}

// follow starts and ends the member's turns as the agreement wants. Once the throttle is on, it renews the snapshot.
func (p *proposer) follow() {
	t, u := p.term, p.turn
	switch {
	case !t.Agreement.Wanted() || t.Precopy.Copying():
		p.stop()
	case u == nil:
		if t.Agreement.Backed() {
			p.takeSnapshot()
		}
	case u.draft == nil && !u.prepare.Final && p.book.Throttle.Imposed():
		p.takeSnapshot()
	}
}

func (p *proposer) stop() {
	if u := p.turn; u != nil {
		p.env.Stop(&u.timer)
		p.env.Stop(&u.stragglers)
		p.turn = nil
	}
}

// takeSnapshot starts a turn, or gives the present turn its final snapshot.
func (p *proposer) takeSnapshot() {
	t := p.term
	snapshot, err := p.repair.States.Commit(t.Prefix)
	if err != nil {
		return
	}
	base, limit := t.Root, snapshotChanges
	if p.turn != nil {
		base, limit = p.turn.prepare.Snapshot.Root, finalChanges
		if p.book.Draining {
			limit = peer.MaxChanges // the line is free, and mail would wait for each round trip of a walk
		}
	} else {
		p.turn = &turn{readiness: readiness{since: p.env.Now}, commitments: map[quorum.PublicKey]*quorum.Commitment{}}
	}
	described := p.repair.States.Describe(snapshot, base, limit)
	if len(described.Changes) == 0 && p.book.Intake.Hot(p.env.Now) {
		described.Nodes = p.repair.States.Top(snapshot)
	}
	p.turn.prepare = &peer.Prepare{Key: t.Ref, Snapshot: described, Final: p.book.Throttle.Imposed()}
	p.askAfresh()
}

// askAfresh asks a new question at once.
func (p *proposer) askAfresh() {
	p.turn.asking = load.Repeat{}
	p.gather()
}

// gather asks for what the turn still lacks, ever more rarely.
func (p *proposer) gather() {
	u := p.turn
	p.env.Set(&u.timer, gatherFor, func() {
		if drafted := u.draft == nil && p.tryDraft(); !drafted {
			p.gather()
		}
	})
	if due := u.asking.Due(p.env.Now, gatherFor+p.env.LoadSlack(), 4*p.env.Timeout()); due {
		p.ask()
	}
	if u.draft != nil {
		p.propose()
	}
}

// ask sends the turn's present question: Prepare until there is a draft, and then Close.
func (p *proposer) ask() {
	t, u := p.term, p.turn
	if u.draft != nil {
		readies := successor.MembersOf(t.Roster, u.draft.Readies)
		p.reports.ask(&peer.Close{Key: t.Ref, Snapshot: u.prepare.Snapshot.Root, Readies: readies})
		return
	}
	if yield, ok := p.merge.Yielded(); ok {
		p.env.SendAll(t.Members, &peer.Half{Parent: yield.Parent}) // the sibling may have died before it told them all
	}
	seatable, rest := p.drafter.seatable()
	p.env.SendAll(seatable, u.prepare)
	p.env.SendAll(rest, &peer.Prepare{Key: t.Ref, Snapshot: peer.Tree{Root: t.Root}})
	if request := p.sealer.request(); t.Phase == term.Sealed && len(request.Readies) > 0 && !p.reports.settled {
		p.reports.ask(request) // mail waits, and this saves a round trip
	}
	if tree := &u.prepare.Snapshot; len(tree.Changes) > finalChanges || len(tree.Nodes) > 0 { // too much to send twice
		u.prepare = &peer.Prepare{Key: t.Ref, Snapshot: peer.Tree{Root: tree.Root, Base: tree.Base}, Final: u.prepare.Final}
	}
	p.preparer.prepare(p.env.Self.Key, u.prepare)
	p.preparer.answer()
}

// addReady takes a node's answer to a Prepare, for the draft or for the roll call.
// A reserve's Ready may also be passed on by a member.
func (p *proposer) addReady(from quorum.PublicKey, ready *peer.Ready) {
	t, u, node := p.term, p.turn, ready.Node
	drafting := u != nil && u.draft == nil
	awaited := from == node && (drafting || p.calls.Called(node))
	passedOn := drafting && t.Roster.Has(from) && !t.Roster.Has(node) && !successor.HasReady(u.readies, node)
	if !awaited && !passedOn {
		return
	}
	// Only members' evidence counts, and enough of the reserves' would overfill a proposal.
	if len(ready.Silent)+len(ready.Recent) > 0 && !t.Roster.Has(node) {
		return
	}
	if _, ok := t.Find(node); !ok || !p.env.Net.Signed(node, ready.Digest(p.env.Net, t.Ref.ID), ready.Signature) {
		return
	}
	p.calls.NoteReady(ready)
	if !drafting {
		return
	}
	if !p.term.Roster.Has(node) && len(ready.Silent)+len(ready.Recent) > 0 {
		return // only members give evidence, and a proposal has no room for more
	}
	u.commitments[node], ready.Commitment = ready.Commitment, nil
	u.readies = append(slices.DeleteFunc(u.readies, func(old peer.Ready) bool { return old.Node == node }), *ready)
	p.tryDraft()
}

// tryDraft goes on to close the key, if the drafter has a successor to propose.
func (p *proposer) tryDraft() (drafted bool) {
	draft := p.drafter.draft(&p.turn.readiness)
	if draft == nil {
		return false
	}
	p.turn.draft = draft
	p.askAfresh()
	return true
}

// addReport takes a report. A report that is not needed still shows that its sender is up.
func (p *proposer) addReport(from quorum.PublicKey, report *peer.Report) {
	seat := p.term.Roster.Seat(from)
	waiting := p.turn != nil && p.turn.stragglers.Running()
	straggler := waiting && !p.reports.heard.Has(seat) && !p.reports.wants(seat)
	if added := p.reports.add(from, report); added || straggler {
		p.propose()
	}
}

// propose ends the turn once this node holds the reports of a quorum.
// At a member that only fetches a large closing state, it ends the fetching.
func (p *proposer) propose() {
	t, u := p.term, p.turn
	chosen := p.reports.choose(p.timeouts.isFetching())
	if chosen == nil {
		return
	}
	p.timeouts.endFetching()
	if u == nil || u.draft == nil {
		return
	}
	value := *u.draft
	// Members may have crashed since the draft. If that matters, those that are only slow get a moment to report.
	value.Detained = p.drafter.detained(value, p.drafter.unreported(p.reports.heard))
	if !u.waited && value.Detained != p.drafter.detained(value, 0) {
		p.awaitStragglers()
		return
	}
	value.Birth, value.Reports = p.drafter.birth(&value), chosen
	if sibling, ok := p.merge.Partner(); ok && value.Kind == chain.Absorb {
		value.Heirs = p.merge.Heirs(sibling) // members whose Readies came late may have passed on more
	}
	if ready := p.fillState(&value); !ready {
		return
	}
	value.Plan = p.linker.plan(&value, u.commitments)
	snapshot := u.prepare.Snapshot.Root
	preview := &peer.Preview{Key: t.Ref, State: p.repair.States.Furnish(value.State, snapshot)}
	preview.Large = p.repair.States.Weigh(value.State, snapshot, allowance.Window) > allowance.Window
	seatable, _ := p.drafter.seatable()
	p.env.PromiseAll(seatable, preview) // as a promise, so that it goes just ahead of the proposal
	p.stop()
	t.Agreement.Propose(p.env.Now, wire.Encode(&value))
	t.Stir()
}

func (p *proposer) awaitStragglers() {
	if u := p.turn; !u.stragglers.Running() {
		p.env.Set(&u.stragglers, gatherFor+p.env.LoadSlack()/4, func() {
			u.waited = true
			p.propose()
		})
	}
}

// fillState fills in a proposal's closing state and roots, and reports whether it could yet.
func (p *proposer) fillState(value *successor.Proposal) bool {
	thorough := p.reports.thorough
	ready, err := p.reports.unite(value, p.reviewer.givenUp(value))
	if p.reports.thorough && !thorough {
		p.askAfresh()
	}
	if ready {
		value.Roots, err = p.reviewer.roots(value)
	}
	if err != nil {
		p.env.Log.Error("cannot work out the closing state", "key", p.term.Ref, "err", err)
	}
	return ready && err == nil
}
