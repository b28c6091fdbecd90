package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/quorum"
)

// Thousands of sections show what the anchors bear. They are off because they take many minutes and gigabytes.
// Turn them on after a change to package rescue. See journal/standing-word.md.
var stoppedDepth = flag.Int("stopped-depth", 3, "rescue two to the power of so many sections")

// waiter is one operator's `rescue --wait`.
type waiter struct {
	anchor   *Node
	standing *survey.Standing
	progress survey.Progress
}

// agree starts the command at an anchor.
func (o *operators) agree(anchor *Node) *waiter {
	began := o.Now()
	taken, findings := o.survey(anchor)
	w := &waiter{anchor: anchor, standing: survey.NewStanding(o.Network, []*quorum.Secret{anchor.signer}, began)}
	for _, f := range findings {
		o.seen[f.Cause] = true
		if f.Rescuable() && f.Cause != survey.Untrusted {
			w.standing.Agree(f, began, f.Draft(o.Network, began, nil))
		}
	}
	o.t.Log(o.now.Round(time.Second), anchor, "finds", causesOf(findings))
	o.step(w, taken, findings, began)
	return w
}

func causesOf(findings []*survey.Finding) map[survey.Cause]int {
	causes := map[survey.Cause]int{}
	for _, f := range findings {
		causes[f.Cause]++
	}
	return causes
}

func (o *operators) step(w *waiter, taken *survey.Survey, findings []*survey.Finding, began time.Time) {
	before := w.progress
	w.progress = must(w.standing.Step(o.t.Context(), taken, findings, began))
	if w.progress.Ordered != before.Ordered {
		o.t.Log(o.now.Round(time.Second), w.anchor, "has", w.progress.Ordered, "under an order, and finds", causesOf(findings))
	}
	for _, entry := range w.progress.Delivered {
		if entry.Refounds() {
			o.ledger.ordered = append(o.ledger.ordered, entry.Next.Digest(o.Network))
		}
	}
}

// leave has the commands run by themselves for what would be so many hours, or until all have ended.
func (o *operators) leave(hours float64, waiters ...*waiter) {
	waits := func(w *waiter) bool { return w.progress.Waits() }
	end := o.now + time.Duration(hours*float64(o.Network.Params.Lifetime/6))
	for o.now < end && slices.ContainsFunc(waiters, waits) {
		o.Run(survey.PollEvery(o.Network))
		for _, w := range waiters {
			if began := o.Now(); waits(w) {
				taken, findings := o.survey(w.anchor)
				o.step(w, taken, findings, began)
			}
		}
	}
}

// once has three operators run the command once each, some hours apart, and demands that all mail then arrives.
func (o *operators) once(apart float64, meanwhile func()) {
	o.t.Helper()
	var waiters []*waiter
	for _, anchor := range o.anchors[:2] {
		waiters = append(waiters, o.agree(anchor))
		o.send()
		o.leave(apart, waiters...)
	}
	meanwhile()
	waiters = append(waiters, o.agree(o.anchors[2]))
	last := o.now
	o.leave(9, waiters...)
	o.t.Log("the commands ended after", (o.now - last).Round(time.Second))
	for _, w := range waiters {
		if w.progress.Waits() || len(w.progress.Beyond) > 0 {
			o.t.Errorf("the command at %v has come to %+v", w.anchor, w.progress)
		}
	}
	o.exchange(3 * time.Minute)
	o.demandHealth()
}

// restartBesideTheDead leaves section 00 waiting for two members that are off.
func (o *operators) restartBesideTheDead() (off []*Outage) {
	for _, n := range o.ordinary("00")[:2] {
		off = append(off, o.PowerOff(n))
	}
	o.Kill(slices.DeleteFunc(o.members("00"), func(n *Node) bool { return !n.Up() })...).For(time.Second)
	o.hours(1)
	return off
}

func TestOneRescueByEachOperatorIsEnough(t *testing.T) {
	t.Parallel()
	for _, apart := range []float64{0.3, 3, 9} {
		attempt(t, fmt.Sprintf("RestartBesideTheDead/%vh", apart), func(t *testing.T) {
			o := newOperators(t, placements[0])
			o.restartBesideTheDead()
			o.once(apart, func() {})
		})
	}
	attempt(t, "MembersRestartMeanwhile", func(t *testing.T) {
		o := newOperators(t, placements[0])
		o.restartBesideTheDead()
		o.once(0.5, func() {
			o.Kill(slices.DeleteFunc(o.members("00"), func(n *Node) bool { return !n.Up() })...).For(time.Second)
			o.Run(20 * time.Second)
		})
	})
	attempt(t, "AnAbsentMemberReturns", func(t *testing.T) {
		o := newOperators(t, placements[0])
		lost := o.ordinary("00")[:3]
		crashAll(lost[1:])
		off := o.PowerOff(lost[0])
		o.hours(1)
		o.once(4, func() {
			off.Heal()
			o.Run(20 * time.Second)
		})
	})
	attempt(t, "TheNetworkFileIsRenewedMeanwhile", func(t *testing.T) {
		o := newOperators(t, placements[0])
		crashAll(o.ordinary("00")[:3])
		o.hours(7)
		o.once(0.3, func() {
			publish(o.World, o.anchors[0], func(*chain.Terms) {})
			o.Run(Deadline)
		})
	})
	attempt(t, "TheAgreedSuccessorExpiresAndAnchorsRestart", func(t *testing.T) {
		o := newOperators(t, placements[0])
		o.expire(o.members("00")...)
		o.once(4, func() {
			for _, anchor := range []*Node{o.anchors[0], o.anchors[3]} {
				o.Kill(anchor).For(time.Second)
				o.Run(Deadline)
			}
		})
	})
	attempt(t, "EverySection", func(t *testing.T) { rescueEverySection(t, *stoppedDepth) })
}

// rescueEverySection switches a whole network off for a night. One member of every fourth section stays away, and two
// of every eighth, which leaves that without a quorum.
func rescueEverySection(t *testing.T, depth int) {
	const seats, applications = 4, 8
	setup := strickenSetup(Small(), []int{seats + 3, 2*seats + 3, 3*seats + 3, 5*seats + 3})
	for i := range 1 << depth {
		setup.Sections = append(setup.Sections, Section{Prefix(fmt.Sprintf("%0*b", depth, i)), seats})
	}
	setup.Params.MinSeats, setup.Params.SplitSeats = 2, seats-1 // so that no merge follows
	var homes []address.Prefix
	for i := range applications {
		stride := len(setup.Sections) / applications
		homes = append(homes, setup.Sections[i*stride+i*3%stride].Prefix)
	}
	s := openStricken(t, setup, homes)
	s.exchange(Deadline)
	s.Run(10 * time.Second) // so that every member has all the mail
	o := &operators{stricken: s, anchors: s.anchors(), seen: map[survey.Cause]bool{}}
	nodes := slices.Clone(o.nodes)
	for i := 0; i < len(setup.Sections); i += 4 {
		crashAll(nodes[i*seats:][:2-i/4%2])
	}
	off := o.PowerOff(slices.DeleteFunc(nodes, func(n *Node) bool { return !n.Up() })...)
	o.Run(o.Network.Params.Lifetime + time.Minute)
	off.Heal()
	o.Run(30 * time.Second)
	o.once(1, func() {})
	if !o.seen[survey.Expired] || !o.seen[survey.NoQuorum] {
		t.Errorf("the operators found %v", o.seen)
	}
}

func TestOnlyItsOwnOperatorPostsAtAnAnchor(t *testing.T) {
	t.Parallel()
	setup := strickenSetup(Small(), nil)
	setup.Sections = []Section{{Nodes: 4}}
	s := openStricken(t, setup, nil)
	anchors, own := s.Network.Latest().Anchors[:1], s.byKey[s.Network.Latest().Anchors[0].Key].signer
	board := survey.Board{Network: s.Network, Nodes: apis{w: s.World}, Anchors: anchors}
	post := func(b survey.Board, secret *quorum.Secret, age time.Duration, bodies ...[]byte) error {
		return b.Post(t.Context(), []*quorum.Secret{secret}, s.Now().Add(-age), bodies)
	}
	other := quorum.NewSecret(s.dice.seed())
	forged := board
	forged.Anchors = slices.Clone(anchors)
	forged.Anchors[0].Signer = other.Public()
	if post(board, own, time.Minute, []byte("a"), []byte("b")) != nil || post(board, own, 0, []byte("c")) != nil {
		t.Error("the operator's pages are refused")
	}
	if post(forged, other, -time.Minute, []byte("d")) == nil || post(board, own, time.Minute, []byte("a")) == nil {
		t.Error("a stranger's page, or an old one, is taken")
	}
	if pages := board.Read(t.Context()); len(pages) != 1 || string(pages[0]) != "c" {
		t.Errorf("the anchor shows %q", pages)
	}
}

func TestAStandingWordGoesNoFurther(t *testing.T) {
	t.Parallel()
	signsNothing := func(o *operators, waiters ...*waiter) {
		stopped := o.key("00").Ref
		o.leave(0.5, waiters...)
		for _, w := range waiters {
			if len(w.progress.Beyond) != 1 {
				o.t.Errorf("the command at %v has come to %+v", w.anchor, w.progress)
			}
		}
		o.leave(8, o.agree(o.anchors[2]))
		if o.key("00").Ref != stopped || o.failed() {
			o.t.Errorf("the section has gone on; the checks say %v", o.violation)
		}
	}
	attempt(t, "ThanTheAbsentThatItHasNamed", func(t *testing.T) {
		o := newOperators(t, placements[0])
		o.restartBesideTheDead()
		waiters := []*waiter{o.agree(o.anchors[0]), o.agree(o.anchors[1])}
		crashAll(slices.DeleteFunc(o.members("00"), func(n *Node) bool { return !n.Up() })[:1])
		o.leave(1, waiters...)
		signsNothing(o, waiters...)
	})
	attempt(t, "ThanItsSightingsOfALiveKey", func(t *testing.T) {
		o := newOperators(t, placements[0])
		o.restartBesideTheDead()
		waiters := []*waiter{o.agree(o.anchors[0]), o.agree(o.anchors[1])}
		o.hours(6)
		signsNothing(o, waiters...)
	})
}
