package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// promise is one that a record can be held against. Its number is that in docs/audit.md.
type promise string

const (
	whole        promise = " 0  the record is whole"
	chained      promise = " 1  P1  nodes accept only valid chains"
	genuine      promise = " 2  P1  receipts are genuine"
	accepted     promise = " 3  P1  acceptances are genuine"
	live         promise = " 4  P1  receipts are under keys that count"
	authentic    promise = " 5  P1  only what was sent is read"
	oneSuccessor promise = " 6  P2  a key has one successor"
	reported     promise = " 7  P2  forks are reported"
	kept         promise = " 8  P3  what was delivered can be read"
	once         promise = " 9  P3  exactly once"
	ordered      promise = "10  P3  in order"
	neverDropped promise = "11  P4  what was accepted is never dropped"
	answered     promise = "12  P4  every message gets a receipt"
	inTime       promise = "13  P4  within 30 s of healing"
	onlyNew      promise = "14  P5  senders get only new links"
	floor        promise = "40      rosters keep their least size"
)

// maxExamples of each broken promise are enough to start on.
const maxExamples = 5

// finding is how often a promise was put to the test, and how often it failed.
type finding struct {
	checked, broken int
	examples        []string
}

// audit is the examination of one run.
type audit struct {
	record  // all hosts' together
	network network

	keys       map[hash]*key
	successors map[hash]*link
	halves     map[[2]hash][2]*link
	streams    map[stream][]*message
	messages   []*message

	findings map[promise]finding
	counts   map[string]int
	waits    []time.Duration
	held     time.Duration // the longest from an acceptance to its receipt
	calmest  time.Duration // the most that any message waited outside the outages that it met, in all
}

// examine holds the records of a run, one from each host, against every promise.
func examine(records []*record) *audit {
	a := &audit{
		record: record{Params: records[0].Params}, network: network(records[0].Network),
		keys: map[hash]*key{}, successors: map[hash]*link{}, halves: map[[2]hash][2]*link{},
		streams: map[stream][]*message{}, findings: map[promise]finding{}, counts: map[string]int{},
	}
	a.gather(records)
	a.checkPlan()
	a.followChains()
	a.checkForks()
	a.number()
	a.checkAnswers()
	a.checkKeysInUse()
	a.checkMailboxes()
	a.checkTimes()
	return a
}

func (a *audit) gather(records []*record) {
	seen := map[int]bool{}
	for _, r := range records {
		if !a.hold(whole, network(r.Network) == a.network && !seen[r.Host], "host %d's record is of another run, or was given twice", r.Host) {
			continue
		}
		seen[r.Host] = true
		a.Roots, a.Steps, a.Heads = append(a.Roots, r.Roots...), append(a.Steps, r.Steps...), append(a.Heads, r.Heads...)
		a.Leaked, a.Forks, a.Outages = append(a.Leaked, r.Leaked...), append(a.Forks, r.Forks...), append(a.Outages, r.Outages...)
		a.Sent, a.Mailboxes = append(a.Sent, r.Sent...), append(a.Mailboxes, r.Mailboxes...)
		for _, e := range r.Events {
			a.counts["nodes: "+e.Do] += e.Nodes
		}
	}
	a.hold(whole, len(seen) == records[0].Hosts, "%d of %d hosts' records were given", len(seen), records[0].Hosts)
}

// checkPlan compares the senders' account with the plan as the recipients' hosts
// had it, so that no message can drop out of the audit unnoticed.
func (a *audit) checkPlan() {
	a.hold(whole, len(a.Sent) > 0, "nothing was sent")
	surplus := map[[3]hash]int{}
	for _, s := range a.Sent {
		surplus[[3]hash{s.Stream.Sender, s.Stream.Recipient, s.Payload}]++
	}
	for _, box := range a.Mailboxes {
		for _, l := range box.Expected {
			surplus[[3]hash{l.Sender, box.Recipient, l.Payload}]--
		}
	}
	for m, count := range surplus {
		a.hold(whole, count == 0, "the plan and the sends differ by %d in a message from %v to %v", count, m[0], m[1])
	}
}

// hold notes one test of a promise, and returns its outcome.
func (a *audit) hold(p promise, ok bool, format string, args ...any) bool {
	f := a.findings[p]
	if f.checked++; !ok {
		if f.broken++; f.broken <= maxExamples {
			f.examples = append(f.examples, fmt.Sprintf(format, args...))
		}
	}
	a.findings[p] = f
	return ok
}

// certified checks a certificate, and counts it.
func (a *audit) certified(c *certificate, by *key, digest hash, jointKey keySum) error {
	switch {
	case c.Key != nil:
		a.counts["certificates: joint, with a stated key"]++
	case c.Joint:
		a.counts["certificates: joint"]++
	default:
		a.counts["certificates: lists"]++
	}
	return c.check(by.Roster, digest, jointKey)
}

// broken returns the promises that were not kept, in order.
func (a *audit) broken() []promise {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.findings)), func(p promise) bool { return a.findings[p].broken == 0 })
}

// report leaves out a promise that the run never put to the test.
func (a *audit) report(w io.Writer) {
	fmt.Fprintf(w, "%-46s %8s %8s\n", "", "checked", "broken")
	for _, p := range slices.Sorted(maps.Keys(a.findings)) {
		f := a.findings[p]
		fmt.Fprintf(w, "%-46s %8d %8d\n", p, f.checked, f.broken)
		for _, example := range f.examples {
			fmt.Fprintln(w, "        "+example)
		}
	}
	fmt.Fprintln(w)
	for _, name := range slices.Sorted(maps.Keys(a.counts)) {
		fmt.Fprintf(w, "%-46s %8d\n", name, a.counts[name])
	}
	if n := len(a.waits); n > 0 {
		slices.Sort(a.waits)
		fmt.Fprintf(w, "\nto a receipt: p50 %.2f s, p99 %.2f s, max %.2f s\nlongest wait outside outages %.2f s, and from an acceptance %.2f s\n",
			a.waits[n/2].Seconds(), a.waits[n*99/100].Seconds(), a.waits[n-1].Seconds(), a.calmest.Seconds(), a.held.Seconds())
	}
}
