package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// furnishBytes is the most that goes with a tree unasked. To send it to a whole section must take less than a round
// trip.
const furnishBytes = 48 << 10

// largeRun is the size from which one box's messages do not go with a tree.
const largeRun = furnishBytes / 2

// States computes trees of a section's state from those that the node holds. It sends nothing.
type States struct {
	*view
	space *space.Accounts
}

// Commit returns the tree of the node's state under a prefix.
func (s *States) Commit(scope address.Prefix) (quorum.Hash, error) {
	all, err := s.ledger.Versions.Commit()
	if err == nil {
		all, err = s.trees.Graft(all, s.atlas.Table.Live().Root, table.Range)
	}
	if list := s.ledger.Closure.List(); err == nil && list != (quorum.Hash{}) {
		all, err = s.trees.Graft(all, list, stream.ListRange)
	}
	if err == nil {
		all, err = s.withHorizon(all, s.ledger.Closure.Horizon())
	}
	if err != nil {
		return all, err
	}
	return s.Select(all, scope)
}

// Select returns the part of a state with which a section under a prefix starts: its mail, the whole table,
// and the horizon with its list.
func (s *States) Select(state quorum.Hash, scope address.Prefix) (quorum.Hash, error) {
	keys, err := s.trees.Graft(quorum.Hash{}, state, merkle.Range{First: table.Range.First, Last: stream.HorizonRange.Last})
	if err != nil {
		return keys, err
	}
	return s.trees.Graft(keys, state, stream.Range(scope))
}

// Absorb returns a state with the mail and the horizon that a sibling has yielded added to it.
func (s *States) Absorb(state, yielded quorum.Hash, sibling address.Prefix, birth time.Time) (quorum.Hash, error) {
	state, err := s.inheritHorizon(state, yielded, sibling, birth)
	if err != nil {
		return state, err
	}
	return s.trees.Graft(state, yielded, stream.Range(sibling))
}

// Union returns the state that covers this node's own and some others, which it has copied for the purpose Report.
func (s *States) Union(own quorum.Hash, others []quorum.Hash) (quorum.Hash, error) {
	versions := map[merkle.Key][]*stream.Record{}
	var entries []chain.TableEntry
	for _, other := range others {
		whole := s.trees.Compare(own, other, merkle.Everything, func(d merkle.Difference) bool {
			if table.Owns(d.Key) {
				e, ok := table.Parse(d.Key, d.To)
				if ok && !s.tableIn(own).Covers(e) {
					entries = append(entries, e)
				}
				return ok || len(d.To) == 0
			}
			mine, _ := stream.ParseRecord(d.Key, d.From)
			theirs, ok := stream.ParseRecord(d.Key, d.To)
			// An acknowledgement on a rival branch is covered as things stand, but not if another report makes that
			// branch win.
			if s.ledger.Records.Adds(mine, theirs) || theirs.Ack != nil {
				versions[d.Key] = append(versions[d.Key], mine, theirs)
			}
			return ok
		})
		if !whole {
			return quorum.Hash{}, merkle.ErrMissing
		}
	}
	changes := make([]merkle.Record, 0, len(versions))
	for _, key := range slices.SortedFunc(maps.Keys(versions), merkle.Key.Compare) {
		changes = append(changes, merkle.Record{Key: key, Value: wire.Encode(s.ledger.Records.Join(versions[key]...))})
	}
	keys, err := s.tableIn(own).Join(entries...)
	if err != nil {
		return quorum.Hash{}, err
	}
	return s.trees.Update(keys.Root, changes)
}

// Describe names a tree for a peer that should have another, with the changes between them if they are at most limit.
func (s *States) Describe(root, base quorum.Hash, limit int) peer.Tree {
	changes, _ := s.trees.Changes(base, root, limit)
	return peer.Tree{Root: root, Base: base, Changes: changes}
}

// Top returns the nodes of a tree that a peer would take the most round trips to reach.
func (s *States) Top(root quorum.Hash) []merkle.Node { return s.trees.Largest(root, peer.MaxTopNodes) }

// Furnish is Describe with all that a holder of the base would have to fetch, if that is little. A run that is too
// large by itself is left out, since most members have it from its round.
func (s *States) Furnish(root, base quorum.Hash) peer.Tree {
	tree, room := s.Describe(root, base, peer.MaxChanges), furnishBytes
	for _, change := range tree.Changes {
		to, box := stream.ParseRecord(change.Key, change.Value)
		if !box || len(change.Value) == 0 {
			continue
		}
		value, _ := s.trees.Get(base, change.Key)
		from, _ := stream.ParseRecord(change.Key, value)
		piece := peer.Piece{Slot: to.Slot()}
		piece.Messages = s.ledger.Bodies.Page(piece.Slot, to.Head, max(from.Head.Number, to.Released.Number), largeRun)
		if weight(&piece) >= largeRun {
			piece.Messages = nil
		}
		if to.Attested() != from.Attested() {
			piece.Evidence = s.ledger.Records.Evidence(piece.Slot, to.Attested(), false)
		}
		if to.Certifies() != from.Certifies() {
			piece.Certificate = s.ledger.Records.Certificate(piece.Slot, to.Certifies())
		}
		if room -= weight(&piece); room <= 0 || len(tree.Pieces) == peer.MaxWants {
			tree.Pieces = nil // some would save no round trip
			break
		}
		tree.Pieces = append(tree.Pieces, piece)
	}
	return tree
}
