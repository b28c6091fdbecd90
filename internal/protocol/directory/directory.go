// Package directory knows where the nodes of the followed sections listen, when that is not where their censuses say.
//
// A node that is not where it is listed signs a move, and tells its section, the neighbours and the anchors. Heartbeats carry
// a digest of the moves that their sender holds, and two nodes whose digests differ exchange them. The section's
// next handover lists the node anew, and the move lapses. So while nobody moves, there is nothing to hold or to send.
//
// Nobody tests a move by dialling it. A node that is shown one of its own which is out of date signs a higher one.
package directory

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Directory is one node's part.
type Directory struct {
	env   *env.Env
	atlas *atlas.Atlas
	seeds []chain.Contact

	// entries has one move at most for each listed node, in the order of their keys.
	entries []entry
	// answered are the nodes that were told of this node's latest move, and whether each has answered. It is nil once enough have.
	answered map[quorum.PublicKey]bool
	// rest spaces the announcements. Two copies of one node would otherwise outbid each other without pause.
	rest env.Timer
}

type entry struct {
	chain.Move
	section address.Prefix
}

// Open restores the moves from the node's store. Seeds are told of this node's, besides the anchors.
func Open(e *env.Env, a *atlas.Atlas, seeds []chain.Contact) *Directory {
	d := &Directory{env: e, atlas: a, seeds: seeds}
	first := kv.Key(kv.Moves)
	e.Store.Scan(first, kv.Beyond(first), func(_, value []byte) bool {
		var m chain.Move
		if wire.Decode(bytes.Clone(value), &m) == nil {
			d.entries = append(d.entries, entry{Move: m})
		}
		return true
	})
	return d
}

// Drop deletes the moves from a store. Heartbeats bring them back.
func Drop(store kv.Store) {
	var keys [][]byte
	first := kv.Key(kv.Moves)
	store.Scan(first, kv.Beyond(first), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		store.Delete(key)
	}
}

func (d *Directory) search(node quorum.PublicKey) (int, bool) {
	return slices.BinarySearchFunc(d.entries, node, func(e entry, node quorum.PublicKey) int { return bytes.Compare(e.Listed.Key[:], node[:]) })
}

// of returns a node's move, or nil.
func (d *Directory) of(node quorum.PublicKey) *chain.Move {
	if i, ok := d.search(node); ok {
		return &d.entries[i].Move
	}
	return nil
}

// Resolve returns where to dial a contact that has come from a census.
func (d *Directory) Resolve(to chain.Contact) chain.Contact {
	if m := d.of(to.Key); m != nil && m.Listed.Endpoint == to.Endpoint {
		return m.Contact()
	}
	// A seed may have moved together with this node. At other times the operator's setting may be older than the census.
	if d.answered != nil {
		if i := slices.IndexFunc(d.seeds, func(seed chain.Contact) bool { return seed.Key == to.Key }); i >= 0 {
			to.Endpoint = d.seeds[i].Endpoint
		}
	}
	return to
}

// Of returns the moves of some nodes.
func (d *Directory) Of(nodes []chain.Node) (moves chain.Moves) {
	for _, node := range nodes {
		if m := d.of(node.Key); m != nil && m.Listed.Is(node) {
			moves = append(moves, *m)
		}
	}
	return moves
}

// sectionOf returns the section that lists a node just so, if there is one.
func (d *Directory) sectionOf(listed chain.Node) (section atlas.Section, lists bool) {
	section = d.atlas.Section(d.atlas.Head(listed.Address))
	node, ok := section.Find(listed.Key)
	return section, ok && node.Is(listed)
}

// Changed drops the moves that have lapsed, and signs one if this node is not where others look for it.
func (d *Directory) Changed() {
	kept := d.entries[:0]
	for _, e := range d.entries {
		// While a key's census is being fetched, the last one may be the only way to it.
		if section, lists := d.sectionOf(e.Listed); lists || section.Census == nil && d.atlas.Live(section.Key) {
			kept = append(kept, entry{e.Move, section.Prefix})
		} else {
			d.env.Store.Delete(kv.Key(kv.Moves, e.Listed.Key[:]))
		}
	}
	d.entries = kept
	d.correct()
}

// correct signs a move if one is needed, and announces it until enough have answered.
func (d *Directory) correct() {
	own, self := d.atlas.Own(), d.env.Self
	listed, ok := own.Find(self.Key)
	if !ok || d.rest.Running() {
		return
	}
	move := chain.Move{Listed: listed, Endpoint: listed.Endpoint, API: listed.API}
	if last := d.of(self.Key); last != nil && last.Listed.Is(listed) {
		move = *last
	}
	if move.Contact() != self {
		d.env.Log.Info("announcing a move", "listed", listed.Endpoint, "endpoint", self.Endpoint, "api", self.API)
		// The number follows the clock, so that a node with an old disk seldom has to be told of its later moves.
		move.Endpoint, move.API, move.Number = self.Endpoint, self.API, max(move.Number+1, uint64(d.env.Now.UnixMilli()))
		move.Signature = d.env.Sign(move.Digest(d.env.Net))
		d.put(move, own.Prefix)
		d.answered = map[quorum.PublicKey]bool{self.Key: true}
	}
	if d.answered != nil && move.Number > 0 {
		d.env.Set(&d.rest, d.env.Net.Params.Silence/6, d.correct)
		d.announce(own, move)
	}
}

// announce tells the node's section and each neighbour, unless a quorum there has answered. Heartbeats then soon reach the rest.
// The anchors and seeds are told too, since nodes that have moved at the same time can find each other only through one that has not.
func (d *Directory) announce(own *atlas.Section, move chain.Move) {
	var audience []chain.Node
	unaware := func(nodes []chain.Node) []chain.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool { return d.answered[node.Key] })
	}
	for _, section := range append([]atlas.Section{*own}, d.atlas.Neighbours()...) {
		if len(section.Members)-len(unaware(section.Members)) < section.Roster.Quorum() {
			audience = append(audience, unaware(section.Nodes())...)
		}
	}
	if len(audience) == 0 && len(d.answered) > 1 {
		d.answered = nil
		return
	}
	for _, contact := range slices.Concat(d.env.Net.Latest().Contacts(), d.seeds) {
		audience = append(audience, chain.Node{Contact: contact})
	}
	for _, node := range audience {
		if _, told := d.answered[node.Key]; !told {
			d.answered[node.Key] = false
		}
	}
	d.env.SendAll(audience, &peer.Moved{Moves: []chain.Move{move}, For: &own.Prefix})
}

func (d *Directory) put(move chain.Move, section address.Prefix) {
	i, held := d.search(move.Listed.Key)
	if !held {
		d.entries = slices.Insert(d.entries, i, entry{})
	}
	d.entries[i] = entry{move, section}
	d.env.Store.Put(kv.Key(kv.Moves, move.Listed.Key[:]), wire.Encode(&move))
}

// Take keeps those of some unchecked moves that are news. It checks only one of each node's, since a node can sign any number.
func (d *Directory) Take(moves []chain.Move) {
	taken := map[quorum.PublicKey]bool{}
	for _, move := range moves {
		if held := d.of(move.Listed.Key); taken[move.Listed.Key] || held != nil && held.Listed.Is(move.Listed) && !move.Replaces(held) {
			continue
		}
		section, lists := d.sectionOf(move.Listed)
		if !lists {
			continue
		}
		if !move.Signed(d.env.Net) {
			d.env.Reject("move", errors.New("its node has not signed it"))
			break
		}
		d.put(move, section.Prefix)
		taken[move.Listed.Key] = true
		if ours := d.of(d.env.Self.Key); ours != nil && move.Listed.Key != d.env.Self.Key {
			d.env.Send(move.Contact(), &peer.Moved{Moves: []chain.Move{*ours}}) // the announcement went to its old endpoint
		}
	}
	d.correct()
}

// Moved takes a peer's moves, and answers with the others that concern it.
func (d *Directory) Moved(from quorum.PublicKey, m *peer.Moved) {
	if _, told := d.answered[from]; told && m.For == nil {
		d.answered[from] = true
	}
	d.Take(m.Moves)
	if m.For == nil {
		return
	}
	theirs := map[quorum.Signature]bool{}
	for i := range m.Moves {
		theirs[m.Moves[i].Signature] = true
	}
	others := slices.DeleteFunc(d.around(*m.For), func(move chain.Move) bool { return theirs[move.Signature] })
	d.env.Send(chain.Contact{Key: from}, &peer.Moved{Moves: others})
}

// around returns the moves in a section and its neighbours.
func (d *Directory) around(section address.Prefix) (moves []chain.Move) {
	for _, e := range d.entries {
		if (section.Overlaps(e.section) || section.Neighbours(e.section)) && len(moves) < peer.MaxMoved {
			moves = append(moves, e.Move)
		}
	}
	return moves
}

// digest sums up the moves in some sections. It is nil if there are none.
func (d *Directory) digest(in func(address.Prefix) bool) *quorum.Hash {
	var signatures []byte
	for _, e := range d.entries {
		if in(e.section) {
			signatures = append(signatures, e.Signature[:]...)
		}
	}
	if signatures == nil {
		return nil
	}
	return new(quorum.Hash(sha256.Sum256(signatures)))
}

// Digests returns what a Hello says of the moves in a section, and in its neighbours.
func (d *Directory) Digests(section address.Prefix) (within, beside *quorum.Hash) {
	return d.digest(section.Overlaps), d.digest(section.Neighbours)
}

// Hello starts an exchange if a peer holds other moves than this node does. Only a fellow has the same neighbours.
func (d *Directory) Hello(from quorum.PublicKey, m *peer.Hello) {
	own := d.atlas.Own()
	within, beside := d.Digests(m.Head.Prefix)
	if same(within, m.Moves) && (m.Head != own.Ref || same(beside, m.MovesBeside)) {
		return
	}
	if from != d.env.Self.Key && d.atlas.Head(m.Head.Prefix.First()).Ref == m.Head { // or else their censuses differ
		d.env.Send(chain.Contact{Key: from}, &peer.Moved{Moves: d.around(m.Head.Prefix), For: &own.Prefix})
	}
}

func same(a, b *quorum.Hash) bool { return a == b || a != nil && b != nil && *a == *b }
