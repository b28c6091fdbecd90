package roster

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// starvedSlacks gives a node that may only be starved about a minute more, on a machine that is full.
const starvedSlacks = 12

// Evictor turns what the failure detector and the roll call have found into this member's list of nodes to evict.
// A node is evicted only if a quorum's lists name it.
type Evictor struct {
	env    *env.Env
	term   *term.Term
	health *health.Detector
	calls  *RollCall
}

// Assess returns the nodes that are due for eviction. It first checks that this node hears a quorum,
// and names nobody until that has been so for a whole silence: the node may itself have been cut off.
func (e *Evictor) Assess() (due []quorum.PublicKey) {
	e.health.CheckIsolation()
	// An eviction costs a handover, which a section that is merely slow can least afford.
	limit := e.env.Net.Params.Silence + e.env.LoadSlack()
	if e.env.Now.Sub(e.health.Isolated()) < limit {
		return nil
	}
	for _, node := range e.term.Nodes() {
		if e.useless(node.Key, limit) && len(due) < peer.MaxSilent {
			due = append(due, node.Key)
		}
	}
	return due
}

// useless reports whether a node has been silent, idle, unready or absent from handovers for too long.
func (e *Evictor) useless(node quorum.PublicKey, limit time.Duration) bool {
	params, record := &e.env.Net.Params, e.calls.of(node)
	silent := e.health.Unanswered(node) >= limit+e.starvationMargin(node)
	idle := e.idle(node) >= health.IdleSilences*params.Silence || record.unready > limit
	return silent || idle || record.absences.excessive(e.env.Now, e.term.Roster, params.Lifetime)
}

// idle is how long a member has said that it cannot sign, or has ignored the roll call.
//
// Only its own word or silence counts, since a hostile coordinator could make anyone seem not to vote. Nor can a
// hostile third put that word in its mouth. Among a quorum that reports the member, over a third of the members are
// honest and serving, and the member calls itself able once it has synced with that many.
func (e *Evictor) idle(node quorum.PublicKey) time.Duration {
	return max(e.health.Idle(node), e.calls.of(node).ignored)
}

// starvationMargin is how much longer a node may be silent on full machines, unless its connection has broken.
func (e *Evictor) starvationMargin(node quorum.PublicKey) time.Duration {
	if e.health.Disconnected(node) {
		return 0
	}
	return starvedSlacks * e.env.LoadSlack()
}

// CanWait reports whether some nodes that are due for eviction are no reason for a handover yet.
//
// One fault may kill a node of every section at the same moment, and the survivors cannot serve all those handovers
// at once. So dead nodes cause a handover only after a delay, which differs from key to key, and which shrinks with
// the section's margin. A handover that has another cause evicts them without that delay.
// A node that answers, and is due all the same, has already had its time.
func (e *Evictor) CanWait(due []quorum.PublicKey) bool {
	t, silence := e.term, e.env.Net.Params.Silence
	lost := 0
	for _, member := range t.Roster {
		if e.health.Unanswered(member) >= term.Tick(e.env) || e.idle(member) >= silence {
			lost++
		}
	}
	delay := EvictionWindow(t.Roster, lost, silence) / 256 * time.Duration(t.Ref.ID[1])
	return !slices.ContainsFunc(due, func(node quorum.PublicKey) bool {
		dead := e.health.Unanswered(node) - silence
		return dead < 0 || dead >= delay
	})
}

// EvictionWindow returns the longest such delay for a roster of which so many members cannot sign:
//
//	4 × silence × (spare − 1 − lost)
//
// Spare is how many members may be silent while the others restart, which is about half of the seats beyond a quorum.
// The last of those is never spent on waiting. Dead reserves wait as long as one dead member does.
func EvictionWindow(members quorum.Roster, lost int, silence time.Duration) time.Duration {
	return 4 * silence * time.Duration(max(0, members.Spare()-1-max(lost, 1)))
}
