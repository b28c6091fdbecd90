package sim

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

// A section rightly waits, though a quorum is up, if those that are away, those that have restarted and a third could hide a certificate. The
// simulator does that sum for itself, so a node that waits without need still misses its deadline.

// operatorsPatience is how long a node waits for members that will never answer, before its operator tells it so.
const operatorsPatience = 15 * time.Second

// catchingUp is a node's way back from a restart.
type catchingUp struct {
	ran       bool
	unsure    bool // it has restarted, and has not been ready since
	restored  bool // and its disk was replaced
	replaced  bool // its disk ever was, so it may yet be called back from another section
	startedAt time.Duration
	without   core.Without // whom its operator has told it not to wait for
}

// mayWait reports whether the members of a key that are present have reason to wait for the rest.
func mayWait(roster quorum.Roster, present []*Node) bool {
	away, unsure, restored := len(roster)-len(present), 0, 0
	for _, n := range present {
		if n.unsure {
			unsure++
		}
		if n.restored {
			restored++
		}
	}
	if unsure > 0 {
		unsure += roster.Witnesses() - 1 // nobody can tell that none of those present is hostile
	}
	minority := (len(roster) - 1) / 2
	return away > 0 && (away+min(unsure, minority) >= roster.Quorum() || restored > 0 && len(present)-restored < roster.Quorum())
}

// strayedFrom reports whether a node has lost its disk, and has been given an address in another section.
func (n *Node) strayedFrom(section address.Prefix) bool {
	if !n.replaced {
		return false
	}
	status, _ := n.Status()
	_, listed := status.Census.Find(n.Contact.Key)
	return listed && !section.Contains(status.Node.Address)
}

// reassure does what docs/operating.md says of nodes that wait for members that are gone for good, or hostile.
func (op *operator) reassure() {
	w := op.w
	for _, n := range w.nodes {
		if !n.unsure && !n.replaced || !n.Up() || n.paused {
			continue
		}
		status, _ := n.Status()
		if status.Stage.Ready() && len(status.Awaited) == 0 { // a leaver counts as ready throughout
			n.unsure, n.restored = false, false
		} else if !n.unsure && status.Stage == call.CatchingUp && len(status.Awaited) > 0 {
			n.unsure, n.restored, n.startedAt = true, true, w.now
		}
		if !n.unsure || n.attacking() || w.setup.Register || w.now-n.startedAt < operatorsPatience {
			continue
		}
		lost := slices.DeleteFunc(slices.Clone(status.Awaited), func(key quorum.PublicKey) bool {
			other := w.byKey[key]
			return other == nil || !other.gone && !other.attacking()
		})
		roster := status.Key.Roster
		present := slices.DeleteFunc(w.ledger.members(&status.Key), func(other *Node) bool {
			return slices.Contains(lost, other.Contact.Key) || other.strayedFrom(status.Ref.Prefix)
		})
		if len(lost) > 0 && len(present) >= roster.Quorum() && mayWait(roster, present) {
			w.note("operator's word", "node", n, "without", lost)
			generation := status.Ref.Generation
			n.without = core.Without{Members: append(n.without.Under(generation), lost...), Generation: generation}
			w.Kill(n).Heal()
		}
	}
}
