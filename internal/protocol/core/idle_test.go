package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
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

// A member that says that it can sign may be wrong, as one whose disk hangs is. But leaders
// and coordinators that ignore an honest member's signatures must not cost it its seat.
func TestAMemberThatNeverSignsIsEvictedAndOneThatIsIgnoredIsNot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answer  func(*peer.Present) bool
		evicted bool
	}{
		"it is ignored":             {func(*peer.Present) bool { return true }, false},
		"it signs nothing":          {func(*peer.Present) bool { return false }, true},
		"its signatures are broken": {func(m *peer.Present) bool { m.Signature[0]++; return true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			victim, witness := w.nodes[1], w.nodes[0]
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if present, ok := m.(*peer.Present); ok && from == victim {
					return c.answer(present)
				}
				return from != victim || !is[*peer.Ready](m) && !is[*peer.Vote](m) && !is[*peer.Ballot](m) && !is[*peer.Join](m) && !is[*peer.Packet](m)
			}
			for old := w.status(witness).Ref; w.status(witness).Ref == old; {
				w.run(10 * time.Second) // until the key is renewed
			}
			seatedFor := time.Duration(0)
			for ; seatedFor < 15*time.Minute && w.status(witness).Key.Roster.Has(victim.Key); seatedFor += time.Second {
				w.run(time.Second)
			}
			if evicted := seatedFor < 15*time.Minute; evicted != c.evicted || seatedFor < 9*time.Minute {
				t.Errorf("evicted: %v, after %v", evicted, seatedFor)
			}
		})
	}
}
