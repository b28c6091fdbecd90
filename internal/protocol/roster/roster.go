// Package roster decides who joins a section, who leaves it, and who is evicted.
//
// It has two sides. At a member, Roster collects the changes that the next key should make: Candidates has the
// newcomers, RollCall and Evictor find the nodes that are of no use, and Roster itself has the notices of leaving.
// For the node itself, Joiner finds a place, Leaver gives it up, and Recall returns to a seat that the disk has lost.
//
// Nothing here changes a census. Package handover puts this evidence to a quorum, and package successor has the rule
// by which the next census follows from it.
package roster

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// Roster is the changes to its section that a member knows to be due.
type Roster struct {
	Candidates *Candidates
	RollCall   *RollCall
	Evictor    *Evictor

	env    *env.Env
	trust  *trust.Trust
	door   *admission.Door
	term   *term.Term
	health *health.Detector
	merge  *merge.Merge

	leaves  []peer.Leave // in their turn
	noticed time.Time    // when the last of those came
	vacant  time.Time    // since when the section has had both free seats and reserves, or zero
}

// New returns a roster with no changes due.
func New(p term.Parts, detector *health.Detector, m *merge.Merge) *Roster {
	calls := &RollCall{env: p.Env, trust: p.Trust, term: p.Term, health: detector, peers: term.PerPeer[attendance]{}}
	return &Roster{
		Candidates: &Candidates{env: p.Env, trust: p.Trust, door: p.Door, term: p.Term},
		RollCall:   calls,
		Evictor:    &Evictor{env: p.Env, term: p.Term, health: detector, calls: calls},

		env: p.Env, trust: p.Trust, door: p.Door, term: p.Term, health: detector, merge: m,
	}
}

// Begin drops what belonged to the last term.
func (r *Roster) Begin() { r.RollCall.begin() }

// Follow takes the peers of a new census, and drops the requests that the census has met.
func (r *Roster) Follow(peers []chain.Node) {
	census := r.term.Census
	r.RollCall.follow(peers)
	if len(census.Reserves) == 0 || len(census.Members) == r.env.Net.Params.MaxSeats {
		r.vacant = time.Time{}
	} else if r.vacant.IsZero() {
		r.vacant = r.env.Now
	}
	r.leaves = slices.DeleteFunc(r.leaves, func(leave peer.Leave) bool {
		_, present := census.Find(leave.Node)
		return !present
	})
	r.Candidates.Prune() // or a newcomer that was admitted, and soon leaves, would be admitted again
}

// AddLeave takes a node's notice, and reports whether it is new and genuine.
func (r *Roster) AddLeave(leave *peer.Leave) bool {
	t := r.term
	if !t.Member || t.Census == nil || r.leaving(leave.Node) {
		return false
	}
	node, present := t.Find(leave.Node)
	if !present {
		r.trust.SendHello(leave.Node)
		return false
	}
	if !r.env.Net.Signed(leave.Node, leave.Digest(r.env.Net, node.Address), leave.Signature) {
		return false
	}
	r.leaves, r.noticed = append(r.leaves, *leave), r.env.Now
	r.door.Left(node.Address)
	return true
}

// NoteRestart cancels the notice of a node that has restarted, if the section can neither release that node nor merge.
// Any other notice stands, or a member could force a merge and keep its seat.
func (r *Roster) NoteRestart(node quorum.PublicKey) {
	if r.leaving(node) && r.term.Prefix.Len() == 0 && !r.term.MayShrink() {
		r.leaves = slices.DeleteFunc(slices.Clone(r.leaves), func(leave peer.Leave) bool { return leave.Node == node })
	}
}

func (r *Roster) leaving(node quorum.PublicKey) bool {
	return slices.ContainsFunc(r.leaves, func(leave peer.Leave) bool { return leave.Node == node })
}

// Leaves returns the notices in their turn. The caller must not change them.
func (r *Roster) Leaves() []peer.Leave { return r.leaves }

// PassOnLeaves gives a leader the notices that a reserve has from its time as a member, before a merge. The merged
// section could otherwise count the leavers, and split off a half that must merge again at once.
func (r *Roster) PassOnLeaves(leader chain.Contact) {
	for i := range r.leaves {
		r.env.Send(leader, new(r.leaves[i]))
	}
}

// Releasable reports whether some leaver could go without a merge.
func (r *Roster) Releasable() bool { return len(r.leaves) > 0 && r.term.MayShrink() }

// SinceLastNotice is how long ago the last notice of leaving came.
func (r *Roster) SinceLastNotice() time.Duration { return r.env.Now.Sub(r.noticed) }

// VacantFor is how long the section has had both free seats and reserves.
func (r *Roster) VacantFor() time.Duration {
	if r.vacant.IsZero() {
		return 0
	}
	return r.env.Now.Sub(r.vacant)
}

// Wish returns the kind of link that the section needs next, and whether it needs one beyond joins and departures.
func (r *Roster) Wish() (chain.Kind, bool) { return r.WishWithout(r.Evictor.Assess()) }

// WishWithout is Wish, if just some nodes are to be evicted.
func (r *Roster) WishWithout(evicted []quorum.PublicKey) (chain.Kind, bool) {
	t, params := r.term, &r.env.Net.Params
	if step, ready := r.merge.Step(); ready && t.Allows(step) {
		return step, true
	}
	staying, sides := 0, [2]int{}
	for _, node := range t.Nodes() {
		if r.leaving(node.Key) || slices.Contains(evicted, node.Key) {
			continue
		}
		staying++
		if !r.health.Suspected(node.Key) {
			sides[node.Address.Prefix(t.Prefix.Len()+1).Bit(t.Prefix.Len())]++
		}
	}
	hosting := r.merge.Hosting()
	bound, _ := r.merge.Bound()
	switch {
	case t.Allows(chain.Ask) && !hosting && (staying < params.MinSeats || r.merge.MustAsk()):
		return chain.Ask, true
	case t.Allows(chain.Split) && !bound && min(sides[0], sides[1]) >= params.SplitSeats:
		return chain.Split, true
	}
	return chain.Change, len(t.Roster) < params.MaxSeats && len(t.Census.Reserves) > 0
}

// WantsSeats reports whether the section has seats to fill, would split, or would ask to merge.
// It may want to merge only because this member has found a reserve unready. If the member then stopped calling that
// reserve, the members might never report it at the same time.
func (r *Roster) WantsSeats() bool {
	wish, wanted := r.Wish()
	return wanted && (wish == chain.Change || wish == chain.Split || wish == chain.Ask)
}

// NoteDecision tells the roll call whose Readies a decided proposal lacks.
func (r *Roster) NoteDecision(p *successor.Proposal) {
	r.RollCall.noteMembers(p)
	r.RollCall.noteReserves(p, r.WantsSeats())
}
