package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A restarted member needs a quorum to catch up, so a hostile third and one more fault can keep it from signing.
// They must not be able to have it evicted as well. Without even a third to sync with, it is evicted rightly.
func TestAHostileThirdCannotStarveAMemberIntoEviction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		withholders int
		reported    bool
	}{"a third answers": {2, false}, "nobody answers": {4, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			w.start(w.add(address.Address{}))
			w.run(time.Minute)
			victim, others := w.nodes[0], w.nodes[1:]
			reported := false
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if ready, ok := m.(*peer.Ready); ok && slices.Contains(ready.Silent, victim.Key) {
					reported = true
				}
				return to != victim.Key || !is[*peer.Contents](m) || !slices.Contains(others[:c.withholders], from)
			}
			w.start(victim)
			if w.run(time.Minute); w.status(victim).Stage != call.CatchingUp {
				t.Fatalf("the victim is %v", w.status(victim).Stage)
			}
			if w.run(15 * time.Minute); reported != c.reported {
				t.Errorf("reported: %v", reported)
			}
		})
	}
}

func TestCallsEndWhenAWrongClockIsPutRight(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	n, s := w.nodes[0], w.writer(1)
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	w.now = w.now.Add(time.Hour)
	id := w.call(n, call.Send{Messages: s.write(1, 1)})
	w.now = w.now.Add(-time.Hour)
	w.turn(n)
	w.turn(n)
	if err := w.outcome(id); !errors.Is(err, mail.ErrUnavailable) {
		t.Error(err)
	}
}
