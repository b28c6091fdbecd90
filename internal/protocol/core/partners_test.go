package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// stall is a message from 00 for 11, whose members are there but record nothing.
type stall struct {
	*outage
	turns map[*node]*peer.Parcel // each standby's latest offer to its partners
	asked map[*node]bool         // wide, by a standby
	named []*peer.Faced
	loses func(from *node, m peer.Message) bool
	cure  func()
}

func newStall(t *testing.T) *stall {
	w := &stall{outage: newOutage(t), turns: map[*node]*peer.Parcel{}, asked: map[*node]bool{}}
	pass := w.pass
	w.cure = func() { w.pass = pass }
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && from != w.leader && among(w.sections[0], from.Key) {
			if packet.Attempt > 0 {
				w.asked[from] = true
			}
			if parcel := parcelIn(m); parcel != nil && parcel.Facing {
				w.turns[from] = parcel
			}
		}
		if faced, ok := m.(*peer.Faced); ok && to == w.leader.Key {
			w.named = append(w.named, faced)
		}
		return !is[*peer.Greeting](m) && (w.loses == nil || !w.loses(from, m)) && pass(from, to, m)
	}
	return w
}

// firstLap sends the message, and runs until each holder has had a turn, and time to ask wide.
func (w *stall) firstLap() {
	w.sendTo(0, 3, 1)
	if w.run(8*time.Second + realLap); len(w.turns) < realSeats*2/3 {
		w.Fatalf("only %d members have had a turn", len(w.turns))
	}
}

func (w *stall) someHolder() *node {
	return w.sections[0][slices.IndexFunc(w.sections[0], func(n *node) bool { return w.turns[n] != nil })]
}

func TestASlowDestination(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *stall){
		"GetsNoWideQuestions":             noWideQuestions,
		"IsAskedOnceHoldersFaceOtherKeys": otherKeys,
		"IsAskedIfAnyPartnerIsSilent":     silentPartners,
		"IsAskedIfAPartnerWithdraws":      partnerWithdraws,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newStall(t))
		})
	}
}

func noWideQuestions(t *testing.T, w *stall) {
	ids := w.sendTo(0, 3, 1)
	if w.run(5*time.Second + 3*realLap); len(w.asked) > 0 || w.takeovers() < 2*realSeats {
		t.Errorf("in %d turns %d members asked wide", w.takeovers(), len(w.asked))
	}
	if len(w.named) != realSeats/3+1 {
		t.Errorf("%d members named their key", len(w.named))
	}
	w.cure()
	if took := w.timeUntil(ids); took > 2*timeout {
		t.Errorf("afterwards the message took %v", took)
	}
}

// One member hears of another key, as it would if the leader had given a fellow a past census.
func otherKeys(t *testing.T, w *stall) {
	w.firstLap()
	other := *w.named[0]
	other.Key[0]++
	for _, n := range w.sections[0] {
		w.send(w.sections[1][0].Key, n.Key, &other)
	}
	if w.run(0); len(w.asked) > 0 {
		t.Errorf("on a stranger's word %d members asked wide", len(w.asked))
	}
	w.named = nil
	for _, n := range w.sections[0] {
		w.send(w.leader.Key, n.Key, &other)
	}
	if w.run(5 * timeout); len(w.asked) < len(w.turns) {
		t.Errorf("only %d of %d holders asked wide", len(w.asked), len(w.turns))
	}
	if silent := len(w.turns) - (realSeats/3 + 1); len(w.named) != silent {
		t.Errorf("%d of the %d holders that had named no key objected", len(w.named), silent)
	}
}

// The destination has lost a seat, so nearly every holder faces two members. Only every other member answers.
func silentPartners(t *testing.T, w *stall) {
	w.turn(w.sections[3][realSeats-1], core.Leave{})
	w.run(20 * time.Second)
	seats := w.status(w.sections[3][0]).Key.Roster
	w.loses = func(from *node, m peer.Message) bool { return is[*peer.Taken](m) && seats.Seat(from.Key)%2 == 0 }
	if w.firstLap(); len(w.asked) < len(w.turns)-1 {
		t.Errorf("only %d of %d holders asked wide", len(w.asked), len(w.turns))
	}
}

func partnerWithdraws(t *testing.T, w *stall) {
	w.firstLap()
	holder := w.someHolder()
	withdrawal := &peer.Taken{Token: w.turns[holder].Token, Withdrawn: true}
	w.send(w.sections[1][0].Key, holder.Key, withdrawal)
	if w.run(0); len(w.asked) > 0 {
		t.Error("a stranger has withdrawn an answer")
	}
	for _, n := range w.sections[3] {
		w.send(n.Key, holder.Key, withdrawal)
	}
	if w.run(5 * timeout); !w.asked[holder] || len(w.asked) > 1 {
		t.Errorf("%d holders asked wide", len(w.asked))
	}
}
