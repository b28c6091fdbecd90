package handover

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxJudged bounds the proposals whose signatures are remembered as checked.
const maxJudged = 64

// reviewer decides whether a member may prevote for a proposal. The member may only when it has sealed, holds all of
// the closing state, and knows that the state covers the reports of a quorum.
type reviewer struct {
	env      *env.Env
	repair   *repair.Repair
	door     *admission.Door
	standing *term.Standing
	term     *term.Term
	health   *health.Detector
	disk     *recovery.Disk
	merge    *merge.Merge
	fetcher  *fetcher
	timeouts *timeouts
	sealer   *sealer

	judged map[quorum.Hash]bool // whether each proposal's evidence is sound
	latest examination
}

// examination is a member's work on one proposed closing state.
type examination struct {
	value   quorum.Hash
	state   *repair.Copy
	own     *repair.Copy   // finds out whether the state covers this member's frozen state
	reports []*repair.Copy // if it does not, whether it covers the reports
	refused bool
	// overfills says that the state has more than the member has room for.
	overfills bool
}

// review reports whether a new proposal is valid, and otherwise works towards knowing that.
func (r *reviewer) review(_ time.Time, value []byte) bool {
	t, hash := r.term, quorum.Hash(sha256.Sum256(value))
	var p successor.Proposal
	if wire.Decode(value, &p) != nil || p.Rule != successor.PresentRule {
		return false
	}
	sound, judged := r.judged[hash]
	if !judged {
		err := p.Authentic(r.env.Net, t.Trusted, t.Census)
		if err == nil {
			_, _, err = p.Outcome(r.env.Net, t.Trusted, t.Census)
		}
		sound = err == nil
		if !sound {
			r.env.Reject("proposal", err)
		}
		if len(r.judged) < maxJudged {
			r.judged[hash] = sound
		}
	}
	return sound && r.timely(&p) == nil && !r.putsOffMerge(&p) && r.examineState(hash, &p)
}

// putsOffMerge reports whether a proposal leaves a sibling that has yielded waiting, though this member could absorb it
// and the Readies show no honest member that cannot. Hostile leaders could otherwise renew one key after another.
// Such a proposal waits until an honest leader has had a turn, and no longer, since the sibling must not stop this section.
func (r *reviewer) putsOffMerge(p *successor.Proposal) bool {
	step, ready := r.merge.Step()
	if step != chain.Absorb || !ready || p.Kind == chain.Absorb {
		return false
	}
	holds := func(ready peer.Ready) bool { return ready.Sibling == r.merge.Mirrored() }
	lacking := slices.DeleteFunc(successor.MembersOf(r.term.Roster, p.Readies), holds)
	witnesses := r.term.Roster.Witnesses()
	return len(lacking) < witnesses && int(r.term.Round()) < witnesses
}

// timely makes the checks that depend on this node's clock and view.
// They apply to new proposals only, and never to one that a quorum has prevoted for.
func (r *reviewer) timely(p *successor.Proposal) error {
	t := r.term
	if p.Birth.Sub(r.env.Now).Abs() > r.env.Net.Params.Skew || p.Birth.After(p.LatestBirth(t.Trusted)) {
		return errors.New("the birth time is not now")
	}
	if p.Rebind != nil && !r.env.Net.Current(*p.Rebind) {
		return errors.New("the network file names another register")
	}
	// Each member checks the tickets itself, or a hostile third could vouch for invented nodes until they were a
	// quorum.
	for _, join := range slices.Concat(p.Joins, p.Heirs) {
		if err := r.door.Check(t.Birth, &join); err != nil {
			return err
		}
	}
	switch bound, _ := r.merge.Bound(); {
	case p.Kind == chain.Accept || p.Kind.Merges():
		return r.merge.Check(p)
	case p.Kind == chain.Split && bound:
		return errors.New("a neighbour is waiting to merge")
	case p.Kind == chain.Ask && !r.merge.MustAsk() && !r.starves(p):
		return errors.New("there is no need to merge")
	}
	return nil
}

// starves reports whether the section has too few nodes, not counting the dead or the leaving.
func (r *reviewer) starves(p *successor.Proposal) bool {
	gone := p.Gone(r.term.Roster)
	staying := slices.DeleteFunc(r.term.Nodes(), func(node chain.Node) bool { return slices.Contains(gone, node.Key) })
	return len(staying) < r.env.Net.Params.MinSeats
}

// examineState seals, copies a proposal's closing state, and reports whether that is known to cover a quorum's reports.
//
// Usually it is enough that the state covers the member's own. If that is so at every honest member of a quorum that
// prevotes, their frozen states are such reports. A member looks at the leader's reports only if it holds more, or if
// the state would destroy or add to its mail on evidence that has expired.
func (r *reviewer) examineState(value quorum.Hash, p *successor.Proposal) bool {
	if sealed := r.sealer.sealOn(p.Readies); !sealed || r.timeouts.isFetching() {
		return false
	}
	t, x := r.term, &r.latest
	leader, frozen := t.Leader().Key, *r.standing.Frozen
	if x.value != value {
		for _, c := range append(x.reports, x.state, x.own) {
			r.repair.Copies.Stop(c)
		}
		*x = examination{value: value}
		x.state = r.fetcher.start(leader, &repair.Copy{Purpose: repair.Proposal, Root: p.State, From: frozen})
	}
	if x.refused || !x.state.Complete() {
		return false
	}
	if x.own == nil {
		roots, err := r.roots(p)
		x.refused = err != nil || roots != p.Roots
		x.own = r.fetcher.start(leader, &repair.Copy{Purpose: repair.Cover, Root: frozen, From: p.State})
		x.overfills = r.repair.States.Overfills(p.State, frozen)
	}
	// One member can report all that the others have turned away.
	// So a state that does not fit waits until an honest leader has had a turn.
	if x.overfills && int(t.Round()) < t.Roster.Witnesses() {
		return false
	}
	if x.own.Running() || x.own.Complete() && !x.state.NeedsWitnesses() {
		return x.own.Complete() && !x.refused
	}
	if !x.refused && x.reports == nil {
		x.refused = p.CheckReports(r.env.Net, t.Trusted) != nil
		for _, report := range p.Reports {
			c := &repair.Copy{Purpose: repair.Cover, Root: report.State, From: p.State, Thorough: true}
			x.reports = append(x.reports, r.fetcher.start(leader, c))
		}
	}
	incomplete := func(c *repair.Copy) bool { return !c.Complete() }
	compared := !x.refused && !slices.ContainsFunc(x.reports, incomplete)
	witnessed := compared && r.repair.Arbiter.Witnessed(x.state, x.reports)
	return witnessed && (x.own.Complete() || r.repair.Arbiter.Satisfies(x.reports, r.givenUp(p)))
}

// covered reports whether the member has found that a closing state covers its own.
func (r *reviewer) covered(closing quorum.Hash) bool {
	return r.latest.own.Complete() && r.latest.state.Root == closing
}

// givenUp counts the members that have no report in a proposal, and that the operator has told this node not to wait
// for. The operator's word is void for a member that has been heard since, which may have signed for more.
func (r *reviewer) givenUp(p *successor.Proposal) (count int) {
	for seat := range r.disk.Waived().All() {
		heard, watched := r.health.LastHeard(r.term.Roster[seat])
		reported := slices.ContainsFunc(p.Reports, func(report successor.Reported) bool { return report.Seat == seat })
		if watched && heard.IsZero() && !reported {
			count++
		}
	}
	return count
}

// roots returns the states with which a proposal's keys start. They follow from the closing state.
func (r *reviewer) roots(p *successor.Proposal) (roots [2]quorum.Hash, err error) {
	prefix := r.term.Prefix
	state, err := r.repair.States.Prune(p.State, prefix, p.Birth)
	if err != nil {
		return roots, err
	}
	switch p.Kind {
	case chain.Split:
		for side := 0; side < 2 && err == nil; side++ {
			roots[side], err = r.repair.States.Select(state, prefix.Child(side))
		}
	case chain.Absorb:
		yielded, ok := r.merge.MirrorRoot()
		if !ok {
			panic("an absorption has passed its checks without the sibling's state")
		}
		roots[0], err = r.repair.States.Absorb(state, yielded, prefix.Sibling(), p.Birth)
	default:
		roots[0] = state
	}
	return roots, err
}
