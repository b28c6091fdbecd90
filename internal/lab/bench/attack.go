package bench

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// arm gives a node the orders of every fault that has made it an attacker. The caller holds f.changing.
func (f *fleet) arm(l *life, n *workload.Node) {
	for ; l.armed < len(n.Attacks); l.armed++ {
		fault := f.plan.Faults[n.Attacks[l.armed]]
		order := attack.Order{Kind: attack.Kind(fault.Do)}
		for _, member := range f.director.Group(fault.Group) {
			order.Group = append(order.Group, member.Secret.Seed())
		}
		if fault.Do == workload.OldKeyFork {
			f.leak(l, fault.Back, &order)
		}
		l.Attack(order)
	}
}

// leak adds to an order the key that a node's section had so many links ago,
// with its secrets. Only seeded keys can be had, so at the latest it is the last of those that has a successor.
func (f *fleet) leak(l *life, back int, order *attack.Order) {
	f.ask(context.Background(), l)
	f.mu.Lock()
	own := l.status.Ref
	f.mu.Unlock()
	steps := f.genesis.Section(own.Prefix.First()).Steps()
	order.OldKey = &steps[min(max(int(own.Generation)-back, 0), len(steps)-1)].Parent
	order.OldSecrets = attack.Seeds(f.genesis.Secrets(order.OldKey)...)
	f.update(func(s *report.Summary) {
		key := short(order.OldKey.ID(f.genesis.Network))
		if _, ok := s.ForksOffered[key]; !ok {
			s.ForksOffered[key] = report.WindowAt(time.Since(f.zero))
			f.record.Leaked = append(f.record.Leaked, order.OldKey.Ref(f.genesis.Network))
		}
	})
}

// judgeAttacks sums what this host's attackers last reported.
func (f *fleet) judgeAttacks() {
	sums := map[string]report.Counts{}
	for _, l := range f.all(func(l *life) bool { return l.hostile }) {
		for _, fault := range f.director.Nodes[l.slot].Attacks {
			if kind := string(f.plan.Faults[fault].Do); sums[kind] == nil {
				sums[kind] = report.Counts{}
			}
		}
		for kind, counts := range l.Attacks() {
			sum := sums[string(kind)]
			sum.Add(report.Counts(counts), 1)
			sums[string(kind)] = sum
		}
	}
	f.update(func(s *report.Summary) { s.Attacks = sums })
}
