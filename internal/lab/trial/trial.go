// Package trial is the part of a workload's run that is the same whether the
// nodes are real processes or simulated ones. It says what is to be sent and
// done, keeps the record of what came of it, and has package check judge that.
//
// It does no I/O and reads no clock. Packages bench and sim carry the plan out,
// and tell a Trial what they saw. Its methods are safe for concurrent use.
package trial

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Margin lets a receipt that is just late be told from one that never comes.
	Margin = 5 * time.Second
	// StartTime is how long a lone host waits for its nodes.
	StartTime = 3 * time.Minute
	// ReaderGap spaces the subscriptions of a host's readers. Tens of thousands at once would be a collapse before time 0.
	ReaderGap = time.Millisecond
	// Stall ends the last reading if no mailbox has been read for so long.
	// A section that cannot be read would otherwise cost a deadline for each of its mailboxes.
	Stall = 2 * check.Deadline
)

// Options are the choices that a workload file does not make.
type Options struct {
	// MortalAnchors lets churn and faults hit the anchors too.
	MortalAnchors bool
	// Patience is how much longer than the deadline to wait for receipts. They still count as late.
	Patience time.Duration
}

// Trial is one host's share of a run.
type Trial struct {
	Plan     *workload.Plan
	Director *workload.Director
	Genesis  *genesis.Genesis
	Zero     time.Time // set by Begin

	end      time.Duration
	patience time.Duration

	mu       sync.Mutex
	summary  *report.Summary
	record   check.Record
	sections sections
	audit    audit
}

// Draw makes a workload's plan.
func Draw(w *workload.Workload, params chain.Params) (*workload.Plan, error) {
	if least := params.SplitSeats * len(workload.LopsidedTree(w.Lopsided)); w.Lopsided > 0 && w.Nodes < least {
		return nil, fmt.Errorf("a lopsided tree of depth %d takes %d nodes", w.Lopsided, least)
	}
	return w.Plan(params), nil
}

// New starts the books of a run, in an empty summary. The network must have been formed of the plan's nodes.
func New(plan *workload.Plan, g *genesis.Genesis, options Options, summary *report.Summary) *Trial {
	t := &Trial{Plan: plan, Director: plan.Direct(options.MortalAnchors), Genesis: g, patience: options.Patience, summary: summary}
	for _, s := range plan.Stretches {
		summary.Stretches = append(summary.Stretches, report.Stretch{Name: s.Name, First: report.WindowAt(s.At.Duration())})
	}
	t.record = check.Record{Network: g.Network.ID, Params: g.Network.Params, Host: summary.Host, Hosts: summary.Hosts}
	t.record.Founders = g.Network.Genesis().Roster
	t.seedSections()
	t.seedAudit()
	return t
}

// Begin fixes time 0. Besides the plan's outages there may be some that are caused from outside.
func (t *Trial) Begin(zero time.Time, outside []workload.Outage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Zero, t.end = zero, t.Director.End()
	for _, o := range slices.Concat(t.Plan.Outages(), outside) {
		t.end = max(t.end, o.To)
	}
	for _, o := range outside {
		t.excuse(workload.Stoppage{Outage: o})
	}
}

// End returns when the sending and all faults are over.
func (t *Trial) End() time.Time { return t.Zero.Add(t.end) }

// GiveUp returns when no receipt can be in time any more.
func (t *Trial) GiveUp() time.Time { return t.End().Add(check.Deadline + Margin + t.patience) }

func (t *Trial) window(at time.Time) int { return report.WindowAt(at.Sub(t.Zero)) }

// Update lends out the summary.
func (t *Trial) Update(change func(*report.Summary)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(t.summary)
}

// Entrances draws a few running nodes, of any host, for the i-th newcomer or application to start from.
func (t *Trial) Entrances(purpose string, i int) []*workload.Node {
	const wanted, tries = 3, 100
	var nodes []*workload.Node
	random := t.Plan.Random(purpose, i)
	for try := 0; try < tries && len(nodes) < wanted; try++ {
		n := t.Director.Nodes[random.IntN(len(t.Director.Nodes))]
		if n.Running() && (purpose != string(workload.Join) || n.Slot != i) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Enacted notes that one of the director's steps has been carried out on so many of this host's nodes.
func (t *Trial) Enacted(action workload.Action, nodes int, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	event := check.Event{At: now, Do: string(action.Do), Nodes: nodes}
	if action.Do == workload.Restart {
		event.Do += " " + string(t.Plan.Faults[action.Fault].Disk)
	}
	w := t.summary.Window(report.WindowAt(action.At))
	w.Counts.Add(report.Counts{"nodes_" + string(action.Do): int64(nodes)}, 1)
	w.FaultLag = max(w.FaultLag, now.Sub(t.Zero)-action.At)
	t.record.Events = append(t.record.Events, event)
	for _, stoppage := range action.Stoppages {
		t.excuse(stoppage)
	}
}

// excuse gives more time to the messages that meet a stoppage.
func (t *Trial) excuse(s workload.Stoppage) {
	t.record.Outages = append(t.record.Outages, check.Outage{From: t.Zero.Add(s.From), To: t.Zero.Add(s.To), Struck: s.Struck})
	slices.SortStableFunc(t.record.Outages, func(a, b check.Outage) int { return a.From.Compare(b.From) })
}

// Order returns what a fault tells each of its attackers. Own is asked for the attacker's present key, if that matters.
func (t *Trial) Order(fault workload.Fault, own func() chain.Ref, now time.Time) attack.Order {
	order := attack.Order{Kind: attack.Kind(fault.Do)}
	t.Attacked(map[attack.Kind]attack.Counts{order.Kind: nil}) // so that an attack that never fires shows
	for _, member := range t.Director.Group(fault.Group) {
		order.Group = append(order.Group, member.Secret.Seed())
	}
	if fault.Do == workload.OldKeyFork {
		order.OldKey = t.leak(own(), fault.Back, now)
		order.OldSecrets = attack.Seeds(t.Genesis.Secrets(order.OldKey)...)
	}
	return order
}

// leak returns the key that a section had so many links ago. Only seeded keys
// can be had, so at the latest it is the last of those that has a successor.
func (t *Trial) leak(own chain.Ref, back int, now time.Time) *chain.Key {
	steps := t.Genesis.Section(own.Prefix.First()).Steps()
	old := &steps[min(max(int(own.Generation)-back, 0), len(steps)-1)].Parent
	ref := old.Ref(t.Genesis.Network)
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, ok := t.summary.ForksOffered[short(ref.ID)]; !ok {
		t.summary.ForksOffered[short(ref.ID)] = t.window(now)
		t.record.Leaked = append(t.record.Leaked, ref)
	}
	return old
}

// short is enough of a hash to tell apart the keys of one run.
func short(h quorum.Hash) string { return fmt.Sprintf("%x", h[:5]) }

// Attacked adds what an attacker has counted in one of its lives.
func (t *Trial) Attacked(counted map[attack.Kind]attack.Counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind, counts := range counted {
		sum := t.summary.Attacks[string(kind)]
		sum.Add(report.Counts(counts), 1)
		t.summary.Attacks[string(kind)] = sum
	}
}

// Learn takes in what an honest node says of its section, and the evidence of forks that it shows.
func (t *Trial) Learn(status *call.Status, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.summary.Hosts == 1 { // hosts that share a run would get different answers
		t.sections.learn(status)
	}
	for _, fork := range status.Forks {
		key := short(fork.Links[0].Parent)
		if _, ok := t.summary.ForksReported[key]; ok {
			continue
		}
		t.summary.ForksReported[key] = t.window(now)
		t.record.Forks = append(t.record.Forks, fork)
		if err := t.record.Fork(fork); err != nil {
			t.summary.Violations.Add(check.Forged, "a node reports a fork of key %s, but %v", key, err)
		}
	}
}

// Drained notes how a recipient's drain has ended, and reports whether that is the last word.
// An incomplete one is to be made again while its section may recover, since Stall says how long that may take.
func (t *Trial) Drained(r *Reader, complete bool) bool {
	r.Mailbox.Incomplete, r.Mailbox.Stranded = !complete, t.Director.Stranded(r.Address)
	return complete || r.Mailbox.Stranded
}

// Stock is how one node stands at the end.
type Stock struct {
	Stage       call.Stage
	Key         chain.Ref
	Connections int
	// Counts is set if the node is honest and means to stay.
	Counts bool
}

// TakeStock fills in the summary's view of the end, and reports whether all is at rest.
func (t *Trial) TakeStock(nodes []Stock) (settled bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, listed := t.summary, map[chain.Ref]bool{}
	s.Serving, s.Stages, s.Connections = nil, report.Counts{}, report.Histogram{}
	for _, n := range nodes {
		s.Stages[string(n.Stage)]++
		s.Connections.Add(float64(n.Connections))
		serves := n.Stage == call.Member || n.Stage == call.Sealed
		if n.Counts && serves && !listed[n.Key] {
			s.Serving, listed[n.Key] = append(s.Serving, n.Key), true
		}
	}
	_, violations := check.Owners(s.Serving)
	return len(violations.Counts) == 0 && len(s.ForksReported) >= len(s.ForksOffered)
}

// Count adds a node's own counters to a report's.
func Count(counts *report.Counts, c *call.Counters) {
	counts.Add(report.Counts{
		report.Links: int64(c.Links), report.Repeated: int64(c.RepeatedLinks), report.ProofBytes: int64(c.ProofBytes),
		"refused": int64(c.Refused), "relayed": int64(c.Relayed), report.Retries: int64(c.Retries),
		report.Rounds: int64(c.Rounds), report.JointRounds: int64(c.JointRounds), "hedges": int64(c.Hedges),
		"forwarded": int64(c.Forwarded), "deferred": int64(c.Deferred), "leaders_passed_over": int64(c.LeadersPassedOver),
		report.Takeovers: int64(c.Takeovers), "rejected": int64(c.Rejected), "certified": int64(c.Accepted),
	}, 1)
}

// VerifyWith gives the check another way to verify certificates, for a network that does not sign with Ed25519.
func (t *Trial) VerifyWith(signed check.Signed) { t.record.Signed = signed }

// Judge holds all that has been entered against the promises, and returns the record.
func (t *Trial) Judge() *check.Record {
	var violations check.Violations
	var gaps check.Gaps
	var chains check.Chains
	if t.record.Hosts == 1 {
		violations = t.record.Check()
	} else {
		violations, gaps, chains = t.record.CheckShare()
	}
	t.Update(func(s *report.Summary) {
		s.Violations.Merge(violations)
		s.Gaps, s.Chains = gaps, chains
		for _, shortfall := range t.Director.Shortfalls {
			s.Note(shortfall)
		}
	})
	return &t.record
}
