package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The handover goes without one member's Ready, as it would under a leader that wants it evicted.
func TestOnlyAMembersOwnAnswerToTheRollCallDecidesItsSeat(t *testing.T) {
	t.Parallel()
	for name, keeps := range map[string]bool{"genuine": true, "another's": false, "for the last key": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 0)
			victim, other := w.nodes[2], w.nodes[1]
			last := peer.RollCall{Key: w.status(victim).Ref}
			var call peer.RollCall
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				switch m := m.(type) {
				case *peer.Ready:
					return m.Node != victim.Key
				case *peer.RollCall:
					call = *m
				case *peer.Present:
					switch name {
					case "another's":
						m.Signature = w.Sign(other.secret, call.Digest(w.Network))
					case "for the last key":
						m.Signature = w.Sign(from.secret, last.Digest(w.Network))
					}
				}
				return true
			}
			w.turn(w.nodes[3], core.Leave{})
			w.run(15 * time.Minute)
			if call.Key.Generation <= last.Key.Generation {
				t.Fatal("nobody was called under a new key")
			}
			if w.status(w.nodes[0]).Key.Roster.Has(victim.Key) != keeps {
				t.Errorf("it keeps its seat: %v", !keeps)
			}
		})
	}
}
