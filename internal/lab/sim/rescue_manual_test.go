package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// These tests follow the manual under load. Each operator has one anchor's key, and surveys from that anchor.

const manualSeats = 7

// operators are the four of a network of four sections.
type operators struct {
	*stricken
	anchors []*Node
	file    map[chain.Ref]*survey.Draft
	seen    map[survey.Cause]bool
}

// newOperators puts each anchor into the section with some index.
func newOperators(t *testing.T, sections [4]int) *operators {
	var indices []int
	for i, section := range sections {
		indices = append(indices, section*manualSeats+i)
	}
	s := newStrickenWith(t, indices, Small(), manualSeats, "00", "01", "10", "11")
	s.placed = true         // as real nodes keep their addresses outside their stores
	s.Run(10 * time.Second) // so that every member has all the mail
	return &operators{s, s.anchors(), map[chain.Ref]*survey.Draft{}, map[survey.Cause]bool{}}
}

// hours lets the applications send for what would be so many hours by default settings.
func (o *operators) hours(count float64) {
	const every = 50 * time.Second
	for left := time.Duration(count * float64(o.Network.Params.Lifetime/6)); left > 0; left -= every {
		o.send()
		o.Run(min(left, every))
	}
}

func (o *operators) survey(anchor *Node) (*survey.Survey, []*survey.Finding) {
	if o.failed() {
		o.t.Fatal(o.violation)
	}
	taken := must(survey.Take(o.t.Context(), o.Network, apis{w: o.World}, anchor.Contact.API))
	findings, _ := taken.Findings(o.t.Context(), o.Now())
	return taken, findings
}

// rescue does what the command does at one anchor, and reports whether it has found any section stopped.
func (o *operators) rescue(anchor *Node) bool { return o.rescueTrusting(anchor, anchor) }

// rescueTrusting is rescue with --node.
func (o *operators) rescueTrusting(anchor, trusted *Node) bool {
	began := o.Now()
	taken, findings := o.survey(trusted)
	for _, f := range findings {
		o.t.Log(o.now.Round(time.Second), anchor, "finds", f.Ref, f.Cause)
		if o.seen[f.Cause] = true; !f.Rescuable() {
			continue
		}
		draft := f.Draft(o.Network, began, o.file[f.Ref])
		if err := draft.Sign(o.Network, anchor.signer); err != nil {
			o.t.Fatal(err)
		}
		entry, missing := draft.Entry(o.Network)
		if f.Cause == survey.Untrusted {
			if err := taken.Instruct(o.t.Context(), []order.Entry{entry}); err != nil {
				o.t.Fatal(err)
			}
			continue
		}
		if o.file[f.Ref] = draft; missing > 0 {
			continue
		}
		if entry.Refounds() {
			o.ledger.ordered = append(o.ledger.ordered, entry.Next.Digest(o.Network))
		}
		taken.Deliver(o.t.Context(), []order.Entry{entry})
	}
	return len(findings) > 0
}

// cure has the operators take turns, some hours apart. It demands that they meet a cause, that so many runs are
// enough, and that all mail then arrives.
func (o *operators) cure(cause survey.Cause, runs int, apart float64) {
	o.t.Helper()
	for turn := range runs {
		if turn > 0 {
			o.hours(apart)
		}
		if stopped := o.rescue(o.anchors[turn%len(o.anchors)]); !stopped && turn == 0 {
			o.t.Fatal("the first operator finds nothing wrong")
		}
	}
	if !o.seen[cause] {
		o.t.Errorf("the operators found %v, but not %q", o.seen, cause)
	}
	limit := 3 * time.Minute
	if cause == survey.NoQuorum || cause == survey.StateLost {
		limit += o.Network.Params.Lifetime
	}
	o.exchange(limit)
	o.demandHealth()
}

// demandHealth demands that no operator finds anything wrong, and makes the usual checks.
func (o *operators) demandHealth() {
	o.t.Helper()
	o.Run(2 * time.Minute)
	for _, anchor := range o.anchors {
		_, findings := o.survey(anchor)
		for _, f := range findings {
			o.t.Errorf("at %v, key %v is still %s: the nodes are %v", anchor, f.Ref, f.Cause, o.stages())
		}
	}
	o.finish()
}

// demandAlarm demands that every operator's dry run finds a stopped section.
func (o *operators) demandAlarm() {
	o.t.Helper()
	for _, anchor := range o.anchors {
		if _, findings := o.survey(anchor); len(findings) == 0 {
			o.t.Errorf("a dry run at %v finds nothing wrong", anchor)
		}
	}
}

func (o *operators) members(prefix string) []*Node { return o.ledger.members(o.key(prefix).Key) }

func (o *operators) wipe(nodes ...*Node) {
	o.Kill(nodes...).For(time.Second)
	for _, n := range nodes {
		n.Wipe()
	}
}

// restoreOld gives so many members of section 00 disks from before its last handover, and the others empty ones.
func (o *operators) restoreOld(count int) {
	members, before := o.members("00"), o.key("00").Ref
	for _, n := range members {
		n.Backup()
	}
	for _, app := range o.apps {
		app.startReading(&reading{acknowledges: 1, done: func(error) {}}, true) // so that the next root is new
	}
	o.Await("a renewal", 2*time.Minute, func() bool { return o.key("00").Ref != before })
	o.Run(10 * time.Second)
	o.wipe(members...)
	for _, n := range members[:count] {
		n.RollBack()
	}
}

// switchOff takes anchors away for a night. Their sections evict one before the next goes.
func (o *operators) switchOff(anchors []*Node) {
	var outages []*Outage
	for _, anchor := range anchors {
		outages = append(outages, o.PowerOff(anchor))
		o.hours(1)
	}
	o.hours(8)
	for _, outage := range outages {
		outage.Heal()
	}
}

func (o *operators) cutOff(nodes []*Node) {
	cut := o.Partition(nodes...)
	o.hours(8)
	cut.Heal()
}

// placements are the ways to divide the anchors between section 00, which is struck, its sibling, and the other half.
var placements = [][4]int{{1, 2, 2, 3}, {0, 1, 2, 3}, {0, 0, 1, 3}, {0, 0, 0, 1}, {2, 2, 3, 3}}

func TestOperatorsFollowTheManual(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		cause survey.Cause
		runs  int
		fault func(*operators)
	}{
		// Two may sign before the key expires, and then it takes three more. See journal/bugs/RS2.md.
		{"RestartBesideTheDead", survey.Waiting, 5, func(o *operators) {
			dead := o.ordinary("00")[:2]
			crashAll(dead)
			o.Kill(slices.DeleteFunc(o.members("00"), func(n *Node) bool { return n.gone })...).For(time.Second)
		}},
		{"AllButOneLoseTheirDisks", survey.Waiting, 5, func(o *operators) { o.wipe(o.members("00")[1:]...) }},
		{"OffForANight", survey.Expired, 3, func(o *operators) {
			off := o.PowerOff(append(o.members("00"), o.members("11")...)...)
			o.hours(8)
			off.Heal()
		}},
		{"ThreeOfSevenDie", survey.NoQuorum, 3, func(o *operators) { crashAll(o.lose(map[string]int{"00": 3, "11": 3})) }},
		{"AllHaveOldDisks", survey.StateLost, 3, func(o *operators) { o.restoreOld(manualSeats) }},
		{"OnlyOneHasAnOldDisk", survey.StateLost, 3, func(o *operators) { o.restoreOld(1) }},
		{"OneSectionIsCutOff", survey.Untrusted, 4, func(o *operators) { o.cutOff(o.members("00")) }},
		{"TheNetworkIsHalved", survey.Untrusted, 4, func(o *operators) {
			o.cutOff(append(o.members("00"), o.members("01")...))
		}},
	} {
		for i, placement := range placements {
			apart := []float64{9, 0.6, 9, 9, 3}[i] // hours from one operator to the next
			attempt(t, fmt.Sprintf("%s/%v/%vh", c.name, placement, apart), func(t *testing.T) {
				o := newOperators(t, placement)
				c.fault(o)
				o.hours(1)
				o.demandAlarm()
				o.cure(c.cause, c.runs, apart)
			})
		}
	}
	attempt(t, "ASilentSectionIsStarted", func(t *testing.T) {
		o := newOperators(t, placements[0])
		off := o.PowerOff(o.members("00")...)
		o.hours(1)
		if o.rescue(o.anchors[0]); !o.seen[survey.Silent] {
			t.Errorf("the operator found %v", o.seen)
		}
		off.Heal()
		o.exchange(Deadline)
		o.demandHealth()
	})
}

func TestAnchorsReturn(t *testing.T) {
	t.Parallel()
	attempt(t, "WhenAllTheirFellowsHaveLeft", func(t *testing.T) {
		o := newOperators(t, placements[1])
		fellows := o.ordinary("00")
		off := o.PowerOff(o.anchors[:2]...)
		for _, fellow := range fellows {
			o.JoinUnder(Prefix("00"))
			o.hours(1)
			fellow.Leave()
			o.hours(0.5)
		}
		off.Heal()
		o.hours(1)
		o.demandAlarm()
		o.cure(survey.Untrusted, 1, 0)
	})
	attempt(t, "AtNewAddresses", func(t *testing.T) {
		o := newOperators(t, placements[1])
		for _, anchor := range o.anchors[1:3] {
			anchor.moveOn()
			o.hours(0.5)
		}
		for _, hours := range []float64{0, 8} {
			o.hours(hours)
			for _, anchor := range o.anchors {
				if taken, findings := o.survey(anchor); taken.Anchors() != len(o.anchors) || len(findings) > 0 {
					t.Errorf("%v finds %d anchors and %d stopped sections", anchor, taken.Anchors(), len(findings))
				}
			}
		}
	})
	// Every key has expired, so no neighbour can speak for the section.
	for _, leavers := range []int{3, 5} {
		for cause, dead := range map[survey.Cause]int{survey.Expired: 0, survey.NoQuorum: 3} {
			attempt(t, fmt.Sprint("ToAStoppedNetwork/", leavers, "/", cause), func(t *testing.T) {
				o := newOperators(t, placements[2])
				fellows := o.ordinary("00")
				away := o.PowerOff(o.anchors[:2]...)
				o.JoinUnder(Prefix("00"))
				o.JoinUnder(Prefix("00"))
				for _, fellow := range fellows[:leavers] {
					o.JoinUnder(Prefix("00"))
					o.hours(1)
					fellow.Leave()
					o.hours(0.5)
				}
				o.exchange(Deadline)
				o.Run(10 * time.Second) // so that every member has all the mail
				crashAll(o.ordinary("00")[:dead])
				off := o.PowerOff(slices.DeleteFunc(slices.Clone(o.nodes), func(n *Node) bool { return !n.Up() })...)
				o.hours(8)
				off.Heal()
				away.Heal()
				o.hours(1)
				o.demandAlarm()
				if o.cure(cause, 3, 0); o.seen[survey.Disputed] {
					t.Error("an operator was told of a dispute")
				}
			})
		}
	}
	for _, placement := range placements[1:3] {
		for count := 1; count <= 4; count++ {
			attempt(t, fmt.Sprint("AfterANight/", placement, "/", count), func(t *testing.T) {
				o := newOperators(t, placement)
				o.switchOff(o.anchors[:count])
				o.hours(1)
				if count == 1 {
					o.demandHealth()
					return
				}
				o.demandAlarm()
				o.cure(survey.Untrusted, count-1, 9)
			})
			attempt(t, fmt.Sprint("WithEmptyDisks/", placement, "/", count), func(t *testing.T) {
				o := newOperators(t, placement)
				o.hours(8)
				o.wipe(o.anchors[:count]...)
				o.hours(1)
				o.demandHealth()
			})
		}
	}
}

// An order for a live key ends no wait that began after its drafting.
func TestOperatorsCureASectionWhoseMembersRestartWhileTheySign(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ signed, restarted int }{{1, 1}, {2, 1}, {2, 5}} {
		attempt(t, fmt.Sprint(c), func(t *testing.T) {
			o := newOperators(t, placements[0])
			crashAll(o.ordinary("00")[:2])
			rest := slices.DeleteFunc(o.members("00"), func(n *Node) bool { return n.gone })
			o.Kill(rest...).For(time.Second)
			o.Run(30 * time.Second)
			for _, anchor := range o.anchors[:c.signed] {
				o.rescue(anchor)
			}
			whole := o.Order()
			o.Kill(rest[:c.restarted]...).For(time.Second)
			o.Run(30 * time.Second)
			if d := whole.Deliver()[0]; d.Taken != len(rest)-c.restarted || d.Refusal == nil {
				t.Errorf("%d members say that they have taken an order from before: %v", d.Taken, d.Refusal)
			}
			o.cure(survey.Waiting, 3, 0)
		})
	}
}

func TestThreeAnchorsReturnToAStoppedNetwork(t *testing.T) {
	t.Parallel()
	o := newOperators(t, placements[2])
	fellows := o.ordinary("00")
	away := o.PowerOff(o.anchors[:3]...)
	o.hours(2)
	o.exchange(Deadline)
	o.Run(10 * time.Second) // so that every member has all the mail
	crashAll(fellows[:3])
	off := o.PowerOff(o.Nodes()...)
	o.hours(8)
	off.Heal()
	away.Heal()
	o.hours(1)
	_, findings := o.survey(o.anchors[0])
	disputed := slices.ContainsFunc(findings, func(f *survey.Finding) bool { return f.Cause == survey.Disputed })
	knownbug.Expect(t, "HG89", "disputed", knownbug.If(disputed, "a section is disputed"))
	for _, anchor := range o.anchors[:3] {
		o.rescueTrusting(anchor, o.anchors[3])
	}
	o.exchange(3*time.Minute + o.Network.Params.Lifetime)
	o.demandHealth()
}
