package membership

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/repair"
	"github.com/lanternet/lanternet/quorum"
)

// reports are those that a sealed member has heard.
type reports struct {
	bySeat [quorum.MaxSeats]*heardReport
	heard  quorum.Seats // who has sent one, whether or not it was taken
	// Once it holds a quorum's, it may go on copying the others until grace has run. Then it is settled, and takes no more.
	grace   env.Timer
	settled bool
	// thorough says that it never settles, because some receipt is in doubt.
	thorough bool
}

// heardReport is a member's report, and this node's copy of the state that it names.
type heardReport struct {
	Reported
	copy *repair.Copy // nil for this node's own
}

// lightest returns so many of the reports that are held whole, or fewer, and what it took to fetch them.
func (r *reports) lightest(count int) (chosen []Reported, weight int64) {
	held := slices.DeleteFunc(slices.Clone(r.bySeat[:]), func(h *heardReport) bool { return h == nil || h.copy != nil && !h.copy.Complete() })
	slices.SortStableFunc(held, func(a, b *heardReport) int { return cmp.Compare(a.copy.Weight(), b.copy.Weight()) })
	for _, h := range held[:min(count, len(held))] {
		chosen, weight = append(chosen, h.Reported), weight+h.copy.Weight()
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
