package repair

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/quorum"
)

// In a handover every member needs all that a quorum holds, and to compare in pairs takes n squared
// conversations. So the leader sends everyone an inventory of what it holds, which they take while
// they agree. Each member, as it seals, signs what it holds in excess of that, and the leader passes
// these on. Whoever has taken the inventory and a member's excess has synced with that member.
//
// The leader is not trusted: the inventory is bound by its hashes, and the excesses by signatures.
// If anything goes wrong, those sessions merely never count, and members compare in pairs after all.

// stockFor is how long an inventory is kept. An agreement that takes longer has lost its first leader.
const stockFor = 30 * time.Second

// stock is a node's dealings with one inventory.
type stock struct {
	*peer.Inventory
	digest  quorum.Hash
	section atlas.Section
	leader  chain.Contact
	timer   env.Timer

	asked  []peer.Index
	listed map[peer.Index]stream.Leaf // checked against their hashes
	taking *Goal
	taken  bool
	gated  []*session // that count only once it is

	excesses peer.Excesses

	// These are the leader's.
	undo     stream.Undo
	answered map[quorum.PublicKey]bool
	places   map[stream.Summary]peer.Index // in excesses
}

func (r *Repair) restock(section atlas.Section, leader chain.Contact, m *peer.Inventory) *stock {
	r.destock()
	r.stock = &stock{Inventory: m, digest: m.Digest(r.env.Net), section: section, leader: leader}
	r.env.Set(&r.stock.timer, stockFor, r.destock)
	return r.stock
}

func (r *Repair) destock() {
	if k := r.stock; k != nil {
		r.env.Stop(&k.timer)
		r.Stop(k.taking)
		r.stock = nil
	}
}

func (r *Repair) stocked(key chain.Ref) bool { return r.stock != nil && r.stock.Key == key }

// OfferInventory has the first leader of a section tell the others what it holds.
func (r *Repair) OfferInventory(section atlas.Section) {
	leaves, ok := r.ledger.Leaves(section.Prefix, peer.MaxInventory)
	if !ok || r.stocked(section.Ref) {
		return
	}
	k := r.restock(section, r.env.Self, &peer.Inventory{Key: section.Ref, Leaves: leaves})
	k.taken, k.undo, k.answered, k.places = true, stream.Undo{}, map[quorum.PublicKey]bool{}, map[stream.Summary]peer.Index{}
	r.env.PromiseAll(section.Nodes(), k.Inventory) // so that it shares a frame with the proposal
}

// remember lets the leader answer for its inventory after a box has changed.
func (k *stock) remember(slot stream.Slot, before *stream.Entry) {
	if k == nil || k.undo == nil || len(k.undo) == peer.MaxExcess {
		return
	}
	if _, ok := k.undo[slot]; !ok {
		k.undo[slot] = before.Summary
	}
}

// TakeInventory asks a section's first leader about the leaves in which the two differ.
func (r *Repair) TakeInventory(section atlas.Section, leader chain.Contact, m *peer.Inventory) {
	if r.stocked(section.Ref) || !r.atlas.Live(section.Key) || !stream.Tiles(section.Prefix, m.Leaves) {
		return
	}
	k := r.restock(section, leader, m)
	for i, leaf := range m.Leaves {
		if leaf.Hash != (quorum.Hash{}) && r.ledger.Subtree(leaf.Prefix).Hash != leaf.Hash {
			k.asked = append(k.asked, peer.Index(i))
		}
	}
	if k.taken = len(k.asked) == 0; !k.taken && len(k.asked) <= peer.MaxLeaves {
		r.env.Promise(leader, &peer.AskLeaves{Inventory: k.digest, Leaves: k.asked}) // with the prevote
	}
}

// AskLeaves answers each node of the section once.
func (r *Repair) AskLeaves(from quorum.PublicKey, m *peer.AskLeaves) {
	k := r.stock
	if k == nil || k.undo == nil || m.Inventory != k.digest || k.answered[from] {
		return
	}
	if _, ours := k.section.Find(from); !ours {
		return
	}
	k.answered[from] = true
	answer := new(peer.Leaves)
	for _, i := range m.Leaves {
		if int(i) >= len(k.Leaves) {
			return
		}
		leaf, ok := k.listed[i]
		if !ok {
			if leaf, ok = r.ledger.LeafBefore(k.Leaves[i], k.undo); !ok {
				return
			}
			k.list(i, leaf)
		}
		answer.Leaves = append(answer.Leaves, leaf)
	}
	r.env.Send(chain.Contact{Key: from}, answer)
}

func (k *stock) list(i peer.Index, leaf stream.Leaf) {
	if k.listed == nil {
		k.listed = map[peer.Index]stream.Leaf{}
	}
	k.listed[i] = leaf
}

// Leaves takes the leader's answer, and fetches the boxes in which the inventory is ahead.
func (r *Repair) Leaves(from quorum.PublicKey, m *peer.Leaves) {
	k := r.stock
	if k == nil || from != k.leader.Key || k.taken || k.taking != nil || len(m.Leaves) != len(k.asked) {
		return
	}
	for n, i := range k.asked {
		if !m.Leaves[n].Is(k.Leaves[i]) {
			return
		}
	}
	g := &Goal{From: k.section, Scope: k.section.Prefix, Handover: true, Need: 1, Done: func() { r.taken(k) }}
	k.taking = g
	r.env.Set(&g.timer, beat, func() { r.beat(g) })
	s := r.enlist(g, k.leader)
	s.binding = true
	for n, i := range k.asked {
		k.list(i, m.Leaves[n])
		for b := range m.Leaves[n] {
			r.claim(s, m.Leaves[n][b].Slot(), &m.Leaves[n][b])
		}
	}
	r.advance(s)
}

// curb gives up on an inventory once syncs have brought all the outboxes that they may.
// A leader can offer one at any time, and would otherwise have a way round the allowance.
func (r *Repair) curb() {
	if k := r.stock; k != nil && k.taking != nil && len(k.taking.sessions) > 0 && r.book.Spent(allowance.Account{}) {
		r.Stop(k.taking)
	}
}

func (r *Repair) taken(k *stock) {
	k.taken = true
	for _, s := range k.gated {
		s.claims--
		r.advance(s)
	}
	k.gated = nil
}

// ReportExcess tells the leader what this member holds beyond its inventory. The key must be sealed.
func (r *Repair) ReportExcess(key chain.Ref) {
	if !r.stocked(key) {
		return
	}
	k, excess := r.stock, new(peer.Excess)
	for i, leaf := range k.Leaves {
		if r.ledger.Subtree(leaf.Prefix).Hash == leaf.Hash {
			continue
		}
		boxes, ok := r.ledger.Boxes(leaf.Prefix, peer.MaxExcess-len(excess.Boxes))
		if !ok {
			return
		}
		listed := func(box stream.Summary) bool { return slices.Contains(k.listed[peer.Index(i)], box) }
		excess.Boxes = append(excess.Boxes, slices.DeleteFunc(boxes, listed)...)
	}
	excess.Signature = r.env.Sign(excess.Digest(r.env.Net, k.digest))
	r.env.Promise(k.leader, excess)
}

// Excess collects a member's report, if there is room for it.
func (r *Repair) Excess(from quorum.PublicKey, m *peer.Excess) {
	k := r.stock
	if k == nil || k.places == nil {
		return
	}
	all, member := &k.excesses, peer.MemberExcess{Seat: k.section.Roster.Seat(from), Signature: m.Signature}
	if member.Seat < 0 || len(all.Boxes)+len(m.Boxes) > peer.MaxExcess ||
		slices.ContainsFunc(all.Members, func(old peer.MemberExcess) bool { return old.Seat == member.Seat }) {
		return
	}
	if !r.env.Net.Signed(from, m.Digest(r.env.Net, k.digest), m.Signature) {
		return // the others check them all at once, and one would spoil the rest
	}
	for _, box := range m.Boxes {
		place, ok := k.places[box]
		if !ok {
			place = peer.Index(len(all.Boxes))
			k.places[box], all.Boxes = place, append(all.Boxes, box)
		}
		member.Boxes = append(member.Boxes, place)
	}
	all.Members = append(all.Members, member)
}

// PassExcesses has the leader hand round what it has collected under a key.
func (r *Repair) PassExcesses(key chain.Ref) {
	if k := r.stock; r.stocked(key) && k.places != nil && len(k.excesses.Members) >= k.section.Roster.Quorum() {
		r.env.SendAll(k.section.Nodes(), &k.excesses)
	}
}

// Excesses keeps those for when the successor is known.
func (r *Repair) Excesses(from quorum.PublicKey, m *peer.Excesses) {
	if k := r.stock; k != nil && from == k.leader.Key {
		k.excesses = *m
	}
}

// Reported reports whether the leader has passed on excesses under a key.
func (r *Repair) Reported(key chain.Ref) bool {
	return r.stocked(key) && len(r.stock.excesses.Members) > 0
}

// useExcesses gives a goal a session for each member whose excess is at hand, if those are enough.
func (r *Repair) useExcesses(g *Goal) bool {
	k := r.stock
	if !g.Sealed || !r.stocked(g.From.Ref) {
		return false
	}
	members := k.signed(r.env, g.Need+spares)
	if len(members) < g.Need {
		return false
	}
	boxes := k.excesses.Boxes
	slots, news := make([]stream.Slot, len(boxes)), make([]bool, len(boxes))
	for i := range boxes {
		slots[i] = boxes[i].Slot()
		news[i] = g.Scope.Contains(slots[i]) && r.ledger.Get(boxes[i].Box, boxes[i].Stream).Summary != boxes[i]
	}
	for _, member := range members {
		s := r.enlist(g, k.section.Members[member.Seat].Contact)
		if !k.taken {
			s.claims, k.gated = 1, append(k.gated, s)
		}
		for _, i := range member.Boxes {
			if news[i] {
				r.claim(s, slots[i], &boxes[i])
			}
		}
	}
	for _, s := range g.sessions {
		r.advance(s)
	}
	return true
}

// signed returns up to so many other members' excesses, or none unless each bears that member's signature.
func (k *stock) signed(e *env.Env, most int) (members []peer.MemberExcess) {
	var seen quorum.Seats
	var signatures []quorum.Signed
	for _, member := range k.excesses.Members {
		stray := func(i peer.Index) bool { return int(i) >= len(k.excesses.Boxes) }
		if len(members) == most || member.Seat >= len(k.section.Members) || seen.Has(member.Seat) || slices.ContainsFunc(member.Boxes, stray) {
			break
		}
		seen = seen.With(member.Seat)
		excess, signer := peer.Excess{Boxes: make([]stream.Summary, len(member.Boxes))}, k.section.Roster[member.Seat]
		for n, i := range member.Boxes {
			excess.Boxes[n] = k.excesses.Boxes[i]
		}
		if signer != e.Self.Key {
			members = append(members, member)
			signatures = append(signatures, quorum.Signed{Key: signer, Digest: excess.Digest(e.Net, k.digest), Signature: member.Signature})
		}
	}
	if !e.Net.AllSigned(signatures) {
		return nil
	}
	return members
}
