package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// newStalledSection returns a section in which calls wait, since votes are lost.
func newStalledSection(t *testing.T) *network {
	t.Helper()
	w := newNetwork(t, 0)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Vote](m) }
	return w
}

// askBusy makes a Send that wants the word.
func (w *network) askBusy(n *node, nonce byte) call.ID {
	s := w.writer(nonce)
	return w.call(n, call.Send{Messages: s.write(1, 1), WantsBusy: true})
}

// busyWords returns the words that a call has been given.
func (w *network) busyWords(id call.ID) (words []*mail.Busy) {
	for _, event := range w.events[id] {
		if waiting, ok := event.(call.Waiting); ok && waiting.Busy != nil {
			words = append(words, waiting.Busy)
		}
	}
	return words
}

func TestABusySectionTellsEachCallOnce(t *testing.T) {
	t.Parallel()
	w := newStalledSection(t)
	calm, s := w.nodes[seats-1], w.writer(0)
	early, unasked, gone := w.askBusy(calm, 1), w.call(calm, call.Send{Messages: s.write(1, 1)}), w.askBusy(calm, 2)
	w.turn(calm, core.Call{ID: gone, Request: call.Hangup{}})
	w.runStrained(2*load.Busy, 3*mail.BusyPeriod, w.nodes[:seats/3+1]...)
	late, malformed := w.askBusy(calm, 3), w.call(calm, call.Send{WantsBusy: true})
	w.turn(calm, core.Disk{Full: true})
	refused := w.askBusy(calm, 5)
	w.turn(calm, core.Disk{})
	for name, id := range map[string]call.ID{"early": early, "late": late, "refused": refused} {
		if words := w.busyWords(id); len(words) != 1 || words[0].Verify(w.Network, w.status(calm).Key.Roster) != nil {
			t.Errorf("the %s call was told %v", name, w.events[id])
		}
	}
	if _, last := w.events[refused][1].(call.Refused); !last {
		t.Errorf("the word did not come before the refusal: %v", w.events[refused])
	}
	for name, id := range map[string]call.ID{"unasked": unasked, "gone": gone, "malformed": malformed} {
		if len(w.busyWords(id)) > 0 {
			t.Errorf("the %s call was told %v", name, w.events[id])
		}
	}
	if w.runRelieved(time.Minute, w.nodes...); len(w.busyWords(w.askBusy(calm, 4))) > 0 {
		t.Error("the word has outlasted the load by a minute")
	}
}

func TestALeaderCannotKeepBackTheWordThatItsSectionIsBusy(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	leader := w.status(w.nodes[0]).Leader
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool { return to != leader || !is[*peer.BusyVote](m) }
	w.runStrained(2*load.Busy, 2*mail.BusyPeriod, w.nodes...)
	if len(w.busyWords(w.askBusy(w.nodes[seats-1], 1))) == 0 {
		t.Error("there is no word")
	}
}

func TestAThirdCannotSayThatItsSectionIsBusy(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	third, victim := w.nodes[:seats/3], w.nodes[seats-1]
	var recorded []peer.Message
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Busy](m) || is[*peer.BusyVote](m) && !slices.Contains(third, from) {
			recorded = append(recorded, m)
		}
		return true
	}
	if w.runStrained(2*load.Busy, mail.BusyPeriod, w.nodes...); !slices.ContainsFunc(recorded, is[*peer.Busy]) {
		t.Fatal("the real overload made no word")
	}
	w.runRelieved(time.Minute, w.nodes...)
	w.runStrained(2*load.Busy, 2*mail.BusyPeriod, third...)
	// The third, which really is loaded, repeats what the others said then: as it was, and as if it were new.
	for _, redated := range []bool{false, true} {
		for i, m := range slices.Clone(recorded) {
			if word, ok := m.(*peer.Busy); ok && redated {
				word.Period = w.now.Truncate(mail.BusyPeriod)
			} else if redated {
				m.(*peer.BusyVote).Period = w.now.Truncate(mail.BusyPeriod)
			}
			w.send(third[i%len(third)].Key, victim.Key, m)
		}
		w.run(time.Second)
	}
	if words := w.busyWords(w.askBusy(victim, 1)); len(words) > 0 {
		t.Errorf("an honest member gave the word %v", words[0])
	}
}
