package membership

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// overfilling is more than any report weighs.
const overfilling = 1 << 50

// reports are those that a sealed member has heard.
type reports struct {
	bySeat [quorum.MaxSeats]*heardReport
	heard  quorum.Seats // who has sent one, whether or not it was taken
	// Once it holds a quorum's, it may go on copying the others until grace has run. Then it is settled, and takes no more.
	grace   env.Timer
	settled bool
	// thorough says that it never settles, because some evidence is in doubt.
	thorough bool
}

// heardReport is a member's report, and this node's copy of the state that it names.
type heardReport struct {
	Reported
	copy *repair.Copy // nil for this node's own
	// weight is that of the copy once it is complete, and far more if the disk has no room for the state.
	weight  int64
	weighed bool
}

// weighReports notes the weights of those that have come. What was copied before the seal costs no fetching, but it still takes room.
func (m *Membership) weighReports(t *term) {
	for _, h := range t.reports.bySeat {
		if h != nil && h.copy.Complete() && !h.weighed {
			if h.weight, h.weighed = h.copy.Weight(), true; m.repair.Overfills(h.State, *m.Frozen) {
				h.weight += overfilling
			}
		}
	}
}

// lightest returns so many of the reports that are held whole, or fewer, and what it took to fetch them.
func (r *reports) lightest(count int) (chosen []Reported, weight int64) {
	held := slices.DeleteFunc(slices.Clone(r.bySeat[:]), func(h *heardReport) bool { return h == nil || h.copy != nil && !h.copy.Complete() })
	slices.SortStableFunc(held, func(a, b *heardReport) int { return cmp.Compare(a.weight, b.weight) })
	for _, h := range held[:min(count, len(held))] {
		chosen, weight = append(chosen, h.Reported), weight+h.weight
	}
	return chosen, weight
}

// copies returns those that are running.
func (r *reports) copies() (running []*repair.Copy) {
	for _, h := range r.bySeat {
		if h != nil && h.copy.Running() {
			running = append(running, h.copy)
		}
	}
	return running
}

// lacking returns the members whose reports are not held whole.
func (r *reports) lacking(roster quorum.Roster) (members []quorum.PublicKey) {
	for seat, member := range roster {
		if h := r.bySeat[seat]; h == nil || h.copy.Running() || h.copy.Failed() {
			members = append(members, member)
		}
	}
	return members
}
