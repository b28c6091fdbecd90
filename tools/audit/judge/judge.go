package judge

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Rule is something that a record is held against. P1 to P5 are the five promises.
type Rule string

// The rules.
const (
	Chained      Rule = "P1 nodes accept and give only valid chains"
	Genuine      Rule = "P1 attestations are genuine"
	Current      Rule = "P1 receipts are under keys that count"
	Authentic    Rule = "P1 only what was sent is read"
	OneSuccessor Rule = "P2 a key has one successor"
	ForksShown   Rule = "P2 forks are reported"
	Kept         Rule = "P3 what was delivered can be read"
	Proved       Rule = "P3 mail stays proved"
	Once         Rule = "P3 exactly once"
	Ordered      Rule = "P3 in order"
	OneContent   Rule = "P3 one message for a number"
	CatchesUp    Rule = "P3 a member catches up before it answers"
	Complete     Rule = "P3 a complete drain lacks nothing"
	NeverDropped Rule = "P4 what was accepted is never dropped"
	Taken        Rule = "P4 honest mail is taken"
	InTime       Rule = "P4 within 30 s of healing"
	OnlyNew      Rule = "P5 clients get only new links"
	Owned        Rule = "each address has one section"
	Floor        Rule = "rosters keep their least size"
	Right        Rule = "no answer is wrong by itself"
	Whole        Rule = "the record is whole"
	Struck       Rule = "the faults have struck"
)

// Verdict is a record, held against the rules.
type Verdict struct {
	Checked, Failed map[Rule]int // how often each rule was put to the test, and how often it failed
	Graph           spec.Graph   // the keys and valid links that the record has

	examples map[Rule][]string
	alike    map[string]int // how many complaints there were of each form
	counts   map[string]int
	phases   []*phase

	began    time.Time
	network  *spec.Network
	of       map[string][]*Event // by what they are
	messages map[Label]*message
	boxes    map[string][]*message      // by the name of the mailbox
	streams  map[spec.Stream][]*message // those that were posted with Bytes, in order
	readers  map[string]*reader         // by actor
}

// Judge holds the events of all hosts of one run against every rule.
func Judge(events []Event) *Verdict {
	v := &Verdict{
		Checked: map[Rule]int{}, Failed: map[Rule]int{}, examples: map[Rule][]string{}, alike: map[string]int{},
		counts: map[string]int{}, phases: []*phase{{Event: &Event{}}}, network: &spec.Network{},
		of: map[string][]*Event{}, messages: map[Label]*message{}, boxes: map[string][]*message{},
		streams: map[spec.Stream][]*message{}, readers: map[string]*reader{},
	}
	for i := range events {
		v.index(&events[i])
	}
	slices.SortFunc(v.of[Outage], func(o, p *Event) int { return o.Since.Compare(p.Since) })
	v.judgeHosts()
	v.judgeChains()
	v.judgeAnswers()
	c := newCalls(v)
	for i := range events {
		v.judgeReading(&events[i])
		c.take(&events[i])
	}
	c.finish()
	v.judgeOutcomes()
	return v
}

func (v *Verdict) index(e *Event) {
	v.of[e.What] = append(v.of[e.What], e)
	v.counts[e.What]++
	now := v.phases[len(v.phases)-1]
	switch e.What {
	case Phase:
		v.phases = append(v.phases, &phase{Event: e})
	case CPU:
		now.busy, now.samples = now.busy+e.Count, now.samples+1
	case Fault, Refused:
		v.counts[e.What+" "+e.Detail] += max(e.Count, 1)
	case Posted, Promised, Receipted, Unsent, Forgotten:
		v.tell(e, now)
	}
	for _, name := range []string{e.Actor, e.Message.To} {
		if v.readers[name] == nil {
			v.readers[name] = newReader()
		}
	}
}

func (v *Verdict) judgeHosts() {
	hosts, seen := v.of[Began], map[int]bool{}
	if !v.hold(Whole, len(hosts) > 0, &Event{}, "it has no beginning") {
		return
	}
	first := hosts[0]
	v.began = first.At
	if first.Network != nil {
		v.network = first.Network
		v.hold(Whole, len(v.of[Posted]) > 0, first, "nothing was sent")
	}
	for _, e := range hosts {
		same := e.Network == nil || e.Network.ID == v.network.ID
		v.hold(Whole, same && !seen[e.Host], e, "host %d's record is of another run, or was given twice", e.Host)
		seen[e.Host] = true
	}
	whole := len(hosts) == first.Count && len(v.of[Ended]) == first.Count
	v.hold(Whole, whole, first, "of %d hosts, %d began and %d ended", first.Count, len(hosts), len(v.of[Ended]))
}

var digits = regexp.MustCompile(`[0-9.]+`)

// maxExamples of each form of complaint are enough to start on.
const maxExamples = 3

// hold notes one test of a rule, and returns its outcome.
func (v *Verdict) hold(rule Rule, ok bool, e *Event, format string, args ...any) bool {
	v.Checked[rule]++
	if ok {
		return true
	}
	form := format
	if e.What == Wrong {
		form = digits.ReplaceAllString(fmt.Sprintf("%.100s", e.Detail), "")
	}
	v.Failed[rule]++
	v.alike[form]++
	if v.alike[form] <= maxExamples {
		where := strings.TrimSpace(fmt.Sprintf("at %.1f s %s", e.At.Sub(v.began).Seconds(), e.Actor))
		v.examples[rule] = append(v.examples[rule], where+": "+fmt.Sprintf(format, args...))
	}
	return false
}

// decode reads some bytes of an event. Malformed ones break a rule.
func decode[T any](v *Verdict, rule Rule, e *Event, b []byte, read func(*spec.Decoder) T) (T, bool) {
	value, err := spec.Decode(v.network, b, read)
	return value, err == nil || v.hold(rule, false, e, "what was %s is %v", e.What, err)
}

// each visits the events of one kind, with what their Bytes hold.
func each[T any](v *Verdict, rule Rule, what string, read func(*spec.Decoder) T, visit func(*Event, T)) {
	for _, e := range v.of[what] {
		if e.Bytes == nil {
			continue
		}
		if value, ok := decode(v, rule, e, e.Bytes, read); ok {
			visit(e, value)
		}
	}
}

// Broken returns the rules that failed, in order.
func (v *Verdict) Broken() []Rule { return slices.Sorted(maps.Keys(v.Failed)) }

// String reports on each rule that was put to the test. Its last line starts with PASS or FAIL.
func (v *Verdict) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-44s %8s %8s\n", "rule", "checked", "broken")
	for _, rule := range slices.Sorted(maps.Keys(v.Checked)) {
		fmt.Fprintf(&b, "%-44s %8d %8d\n", rule, v.Checked[rule], v.Failed[rule])
		for _, example := range v.examples[rule] {
			fmt.Fprintf(&b, "    %.1500s\n", example)
		}
	}
	fmt.Fprintf(&b, "%-32s receipts   p50 s   p99 s   max s  for P4  cores busy\n", "phase")
	var longest time.Duration
	for _, p := range v.phases {
		if n := len(p.waits); n > 0 {
			slices.Sort(p.waits)
			fmt.Fprintf(&b, "%-32s %8d %7.2f %7.2f %7.2f %7.2f %s\n", p.Detail, n, p.waits[n/2].Seconds(),
				p.waits[n*99/100].Seconds(), p.waits[n-1].Seconds(), p.longest.Seconds(), p.load())
		}
		longest = max(longest, p.longest)
	}
	outcome := "PASS"
	if len(v.Failed) > 0 {
		outcome = fmt.Sprintf("FAIL %q", v.Broken())
	}
	fmt.Fprintf(&b, "events: %v\n%s: %d of %d delivered, %d complete drains, %d links with %d splits and %d merges, "+
		"longest wait outside outages %.1f s", v.counts, outcome, v.counts["delivered"], v.counts["messages"],
		v.Checked[Complete], len(v.Graph.Steps), v.counts["link split"], v.counts["link absorb"], longest.Seconds())
	return b.String()
}
