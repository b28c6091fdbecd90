package handover

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// overfilling is more than any report weighs.
const overfilling = 1 << 50

// reports copies the states that sealed members report, until this member holds those of a quorum whole.
type reports struct {
	env      *env.Env
	repair   *repair.Repair
	standing *term.Standing
	term     *term.Term
	host     Host
	fetcher  *fetcher

	bySeat [quorum.MaxSeats]*heardReport
	heard  quorum.Seats // who has sent a report, whether or not it was taken
	// With a quorum's reports, it may go on copying the others until grace has run. Then it is settled, and takes
	// no more.
	grace   env.Timer
	settled bool
	// thorough says that it never settles, because some evidence is in doubt.
	thorough bool
}

// heardReport is a member's report, and this node's copy of the state that it names.
type heardReport struct {
	successor.Reported
	copy *repair.Copy // nil for this node's own
	// weight is that of the copy once it is complete, and far more if the disk has no room for the state.
	weight  int64
	weighed bool
}

func (r *reports) stop() { r.env.Stop(&r.grace) }

// add starts to copy a report, unless it is false or not needed.
func (r *reports) add(from quorum.PublicKey, report *peer.Report) (added bool) {
	t, root := r.term, report.State.Root
	seat := t.Roster.Seat(from)
	r.heard = r.heard.With(seat)
	if !r.wants(seat) || !r.env.Net.Signed(from, peer.ReportDigest(r.env.Net, t.Ref.ID, root), report.Signature) {
		return false
	}
	h := &heardReport{Reported: successor.Reported{Seat: seat, State: root, Signature: report.Signature}}
	r.bySeat[seat] = h
	if from != r.env.Self.Key {
		r.fetcher.expand(from, &report.State)
		c := &repair.Copy{Purpose: repair.Report, Root: root, From: *r.standing.Frozen, Thorough: r.thorough}
		h.copy = r.fetcher.start(from, c)
	}
	return true
}

func (r *reports) wants(seat int) bool { return r.bySeat[seat] == nil && !r.settled }

// ask sends a Close to the members whose reports are lacking, or could not be copied.
func (r *reports) ask(request *peer.Close) {
	for seat, member := range r.term.Members {
		if h := r.bySeat[seat]; h == nil || h.copy.Failed() {
			r.bySeat[seat] = nil
			r.env.Send(member.Contact, request)
		}
	}
}

// choose returns the reports to make the closing state from, or nil if it is too early. It takes the lightest, since
// all members must fetch them. If those are heavy, or the member is patient, it waits a little for others.
func (r *reports) choose(patient bool) []successor.Reported {
	members := r.term.Roster
	r.weigh()
	chosen, weight := r.lightest(members.Quorum())
	if len(chosen) < members.Quorum() {
		return nil
	}
	if r.thorough {
		chosen, _ = r.lightest(len(members))
	} else if settled := r.settle(weight, patient); !settled {
		return nil
	}
	return chosen
}

// weigh notes the weights of the copies that are complete.
// What was copied before the seal costs no fetching, but it still takes room.
func (r *reports) weigh() {
	for _, h := range r.bySeat {
		if h == nil || !h.copy.Complete() || h.weighed {
			continue
		}
		h.weight, h.weighed = h.copy.Weight(), true
		if r.repair.States.Overfills(h.State, *r.standing.Frozen) {
			h.weight += overfilling
		}
	}
}

// lightest returns so many of the reports that are held whole, or fewer, and what it took to fetch them.
func (r *reports) lightest(count int) (chosen []successor.Reported, weight int64) {
	held := slices.DeleteFunc(slices.Clone(r.bySeat[:]), func(h *heardReport) bool {
		return h == nil || h.copy != nil && !h.copy.Complete()
	})
	slices.SortStableFunc(held, func(a, b *heardReport) int { return cmp.Compare(a.weight, b.weight) })
	for _, h := range held[:min(count, len(held))] {
		chosen, weight = append(chosen, h.Reported), weight+h.weight
	}
	return chosen, weight
}

// settle stops the copying of further reports, unless those are worth waiting for.
func (r *reports) settle(weight int64, patient bool) (settled bool) {
	running := r.running()
	heavy := len(running) > 0 && (weight > allowance.Window || patient)
	if !r.settled && (heavy || weight >= overfilling) {
		if !r.grace.Running() {
			r.env.Set(&r.grace, r.env.Timeout()/2, func() {
				r.settled = true
				r.host.Copied()
			})
		}
		return false
	}
	r.settled = true
	for _, c := range running {
		r.repair.Copies.Stop(c)
	}
	return true
}

// unite fills in the union of a proposal's reports as its closing state, and reports whether it could yet.
// If evidence that has expired would destroy mail, it takes enough reports to do without that evidence.
// The first time, it starts again on all reports, and becomes thorough.
func (r *reports) unite(p *successor.Proposal, givenUp int) (ready bool, err error) {
	states := make([]quorum.Hash, len(p.Reports))
	for i, report := range p.Reports {
		states[i] = report.State
	}
	if p.State, err = r.repair.States.Union(*r.standing.Frozen, states); err != nil {
		return false, err
	}
	contested, err := r.repair.Arbiter.Contested(p.State, states)
	switch {
	case err != nil:
		return false, err
	case len(contested) == 0:
	case !r.thorough:
		r.startAgain()
		return false, nil
	default:
		if p.State, ready, err = r.repair.Arbiter.Spare(p.State, contested, states, givenUp); !ready {
			return false, err
		}
	}
	p.State, err = r.repair.Arbiter.Quarantine(p.State, states)
	return err == nil, err
}

// startAgain drops every report, since an ordinary copy passes over the records that this node's own cover.
func (r *reports) startAgain() {
	r.env.Log.Warn("evidence under an expired key would destroy mail, so the handover waits for enough reports "+
		"to do without it; see `lanternet status`", "key", r.term.Ref)
	for _, c := range r.running() {
		r.repair.Copies.Stop(c)
	}
	r.stop()
	r.bySeat, r.settled, r.thorough = [quorum.MaxSeats]*heardReport{}, false, true
}

func (r *reports) running() (copies []*repair.Copy) {
	for _, h := range r.bySeat {
		if h != nil && h.copy.Running() {
			copies = append(copies, h.copy)
		}
	}
	return copies
}

// lacking returns the members whose reports are not held whole.
func (r *reports) lacking() (members []quorum.PublicKey) {
	for seat, member := range r.term.Roster {
		if h := r.bySeat[seat]; h == nil || h.copy.Running() || h.copy.Failed() {
			members = append(members, member)
		}
	}
	return members
}
