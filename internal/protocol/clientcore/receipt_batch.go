package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/quorum"
)

// groupTime keeps one section that is down from holding up the others' receipts.
const groupTime, groupsAtOnce = 30 * time.Second, 16

// Batch is receipts for one task. The machine may change them until the task has ended, and each is whole whenever it
// ends. Failures are the reasons why some were left as they are.
type Batch struct {
	Dossiers []*dossier.Dossier
	Failures []error
}

// group is dossiers that need the same answer.
type group = []*dossier.Dossier

// groupBy keeps the order of the groups' first dossiers.
func groupBy(dossiers []*dossier.Dossier, needOf func(*dossier.Dossier) quorum.Hash) (groups []group) {
	places := map[quorum.Hash]int{}
	for _, d := range dossiers {
		need := needOf(d)
		if _, known := places[need]; !known {
			places[need], groups = len(groups), append(groups, nil)
		}
		groups[places[need]] = append(groups[places[need]], d)
	}
	return groups
}

// eachGroup serves groups side by side, and goes on with the dossiers of those that have succeeded.
func (b *Batch) eachGroup(m *Machine, t *Task, groups []group, serve func(*Task, group, func(error)), then func(group)) {
	var served group
	running := 0
	var next func(error)
	next = func(error) {
		running--
		if len(groups) == 0 {
			if running == 0 {
				then(served)
			}
			return
		}
		g := groups[0]
		groups, running = groups[1:], running+1
		m.steps.within(t, groupTime, func(sub *Task, done func(error)) { serve(sub, g, done) }, func(err error) {
			if err == nil {
				served = append(served, g...)
				m.report(Progressed{t.root(), 0})
			} else if !slices.Contains(b.Failures, err) {
				b.Failures = append(b.Failures, err)
			}
			m.soon(waiter{scope: &t.scope, then: next})
		})
	}
	for range groupsAtOnce {
		running++
		m.soon(waiter{scope: &t.scope, then: next})
	}
}

func copiesOf(dossiers group) group {
	copies := make(group, len(dossiers))
	for i, d := range dossiers {
		copies[i] = new(*d)
	}
	return copies
}
