// Package term holds the few facts that all parts of a node's membership share: the Term, which is the node's time
// under one section key, and the Standing, which is what its disk remembers of its place.
//
// It makes no decisions, sets no timers and sends nothing.
package term

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/precopy"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/protocol/trust"
)

// Parts is what the owners of membership's jobs are built from. Each keeps only those that it uses.
type Parts struct {
	Env      *env.Env
	Atlas    *atlas.Atlas
	Trust    *trust.Trust
	Repair   *repair.Repair
	Ledger   *stream.Ledger
	Book     *allowance.Book
	Door     *admission.Door
	Standing *Standing
	Term     *Term
}

// Tick is the period of a node's chores, and the unit in which it counts how long a peer has been of no use.
func Tick(e *env.Env) time.Duration { return e.Net.Params.Silence / 3 }

// Phase is how far a node has come under one key. A reserve gets no further than Serving.
// The phase only advances, except that a distant reserve starts again when it nears a seat.
type Phase uint8

// Package membership takes a node as far as Serving, and package handover takes a member further.
const (
	// Adopting is fetching the root that the key's link names.
	Adopting Phase = iota
	// CatchingUp is copying what others have stored since that root, because the disk may have been rolled back.
	CatchingUp
	// Serving is in sync with the section. A member signs mail.
	Serving
	// Requested has asked to close the key, and signs mail until a quorum has asked.
	Requested
	// Sealed signs no more mail, and is agreeing on the successor and the closing state.
	Sealed
)

// Term is the node's time under one key. A node has one Term, which Begin overwrites for each key.
type Term struct {
	env   *env.Env
	atlas *atlas.Atlas

	// Package membership writes these.
	atlas.Section
	Phase   Phase
	Began   time.Time
	Shaped  time.Time // when the first term under this prefix began
	Member  bool
	Distant bool // the node is a reserve that copies no mail
	Follows bool // the node has served under the key before

	// Package handover writes these. The first two exist from a member's activation on.
	Agreement *agreement.Agreement
	Precopy   *precopy.Precopy
	Decided   *chain.Statement
	Link      *chain.Link

	// Package registrant writes this. The anchors of a bound key hold the yield of its sibling.
	YieldHeld bool
	// Package handoff writes this. The disk is full, and has released mail that only a new key's root would let go.
	RootTakesRoom bool

	stirred bool
}

// New returns the term of a node that has no key yet.
func New(e *env.Env, a *atlas.Atlas) *Term { return &Term{env: e, atlas: a} }

// Begin starts the term under a section's key, and returns the term that has ended.
func (t *Term) Begin(own atlas.Section) (last *Term) {
	last = new(*t)
	now := t.env.Now
	*t = Term{env: t.env, atlas: t.atlas, Section: own, Began: now, Shaped: now, Member: own.Roster.Has(t.env.Self.Key)}
	if last.Key != nil && last.Prefix == own.Prefix {
		t.Shaped = last.Shaped
	}
	return last
}

// Synced reports whether the node has caught up with its section under this key.
func (t *Term) Synced() bool { return t.Phase >= Serving }

// MayShrink reports whether some node could leave the section without a merge.
func (t *Term) MayShrink() bool { return len(t.Nodes()) > t.env.Net.Params.Floor(t.Prefix) }

// Ticketed reports whether a node may have the address that it asks for: now, and as a proposal under this key will
// be judged.
func (t *Term) Ticketed(door *admission.Door, join *peer.Join) bool {
	return door.Check(timer.Later(t.env.Now, t.Birth), join) == nil
}

// Sources returns the other nodes that should hold the root of a section's key, in random order.
// The signers of the key's link come first, since most of them have had to fetch the root.
func (t *Term) Sources(section atlas.Section) (sources []chain.Contact) {
	var signers []chain.Node
	rest := slices.Clone(section.Members)
	parents, _ := t.atlas.Parents(section.Key)
	for _, parent := range parents {
		link, _ := t.atlas.Successor(parent.Ref.ID)
		for _, node := range t.atlas.Section(parent).Members {
			if link != nil && link.Kind != chain.Yield && link.Certificate.Signers.Has(parent.Roster.Seat(node.Key)) {
				signers = append(signers, node)
			}
			rest = append(rest, node)
		}
	}
	for _, nodes := range [][]chain.Node{signers, rest} {
		t.env.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	for _, node := range Distinct(slices.Concat(signers, rest)) {
		if node.Key != t.env.Self.Key {
			sources = append(sources, node.Contact)
		}
	}
	return sources
}
