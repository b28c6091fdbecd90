// Package repair moves a section's state between nodes.
//
// State is a Merkle tree of records, and there is one way to move it: a Copy
// fetches the parts of a peer's tree that differ from a tree of this node's. A
// tree that a link names is checked by its hashes alone. In any other, whatever
// is new since the root of the section's key needs evidence, and all honest
// members judge evidence alike. So one honest member's tree can always be copied
// by another, and a liar can at worst fail to be copied.
//
// Handovers are made of copies. So is anti-entropy: a Survey asks members for
// their trees and copies those, after a restart and in the background.
package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// answerBytes is about the most that one Fetch is answered with. A copy has one under way at a time.
const answerBytes = 1 << 20

// furnishBytes is the most that goes with a tree unasked. To send it to a whole section must take less than a round trip.
const furnishBytes = 48 << 10

// Repair is one node's part, as asker and as source.
type Repair struct {
	// Condition returns what the node says with its tree: of itself, and of the asker. Package membership sets it.
	Condition func(asker quorum.PublicKey) (peer.Condition, *peer.Mark)
	// Prove adds what shows that the key's successor is decided, and Proved checks that in an answer. Package membership sets them.
	Prove  func(*peer.Contents)
	Proved func(*peer.Contents) bool
	// Without are the members that the node's operator has told it not to wait for, and Told is when.
	Without []quorum.PublicKey
	Told    time.Time
	// Reclaim asks a stream's source to certify a position again. Package delivery sets it, and brings the answer to Reclaimed.
	Reclaim func(mail.Stream, mail.Position)
	// Question is Reclaim for a position that may be forged. Package delivery sets it too, and brings a denial to Disowned.
	Question func(mail.Stream, mail.Position)
	// Heir reports whether a node is of a section that has yet to take this one's mail. Package membership sets it.
	Heir func(quorum.PublicKey) bool

	env    *env.Env
	atlas  *atlas.Atlas
	trust  *trust.Trust
	ledger *stream.Ledger
	trees  merkle.Store
	book   *allowance.Book
	space  *space.Accounts

	// adopted is the key whose root the ledger has grown from. It is zero while a root is being fetched.
	adopted   chain.Ref
	copies    []*Copy
	surveys   []*Survey
	ended     bool      // a copy or a survey has, since the last Flush
	furnished peer.Tree // the last that was expanded
	// disputed has an entry for each member whose tree the node has been through, to catch up under this key.
	disputed map[quorum.PublicKey]disputes
	// surveyed says that those are enough to have shown it all that a quorum has signed.
	surveyed    bool
	scanned     quorum.Seats
	nextOrphan  merkle.Key
	reclaiming  env.Timer
	questioning env.Timer
	// recertified is how far the sources of some inboxes have lately certified them again.
	recertified map[stream.Slot]mail.Position
	// abandoned has the heads of offered inboxes that their sources cannot certify again, with the number up to which they can.
	abandoned map[offer]uint64
	// denied is the earliest position of an inbox's hearsay of which its source has been found to hold a rival.
	denied map[stream.Slot]mail.Position

	background
	fence fence
}

// New returns the part.
func New(e *env.Env, a *atlas.Atlas, t *trust.Trust, ledger *stream.Ledger, book *allowance.Book, accounts *space.Accounts) *Repair {
	r := &Repair{env: e, atlas: a, trust: t, ledger: ledger, trees: ledger.Versions.Trees(), book: book, space: accounts, denied: map[stream.Slot]mail.Position{}}
	r.rest()
	return r
}

// Rebase says whose root the ledger has grown from, or that it has none for the
// present key if that is zero. Evidence is judged against that root, so all copies stop.
func (r *Repair) Rebase(key chain.Ref) {
	r.adopted, r.furnished = key, peer.Tree{}
	r.disputed, r.surveyed, r.abandoned = map[quorum.PublicKey]disputes{}, false, nil
	r.scanned = 0
	r.unfence(key)
	if r.based() {
		r.atlas.Rebase()
		r.reclaimLater()
		r.question()
	}
	for len(r.surveys) > 0 {
		r.StopSurvey(r.surveys[0])
	}
	for len(r.copies) > 0 {
		r.Stop(r.copies[0])
	}
}

// based reports whether the ledger has grown from the root of the section's present key.
func (r *Repair) based() bool { return r.adopted == r.atlas.Own().Ref }

// GoWithout replaces Without and Told, and has the surveys that are running counted again.
func (r *Repair) GoWithout(members []quorum.PublicKey, told time.Time) {
	r.Without, r.Told, r.ended = members, told, true
}

// Ended reports whether the next Flush will have something to report.
func (r *Repair) Ended() bool { return r.ended }

// Flush reports whether some copy or survey has ended since the last call.
func (r *Repair) Flush() bool {
	if !r.ended {
		return false
	}
	for _, s := range slices.Clone(r.surveys) {
		r.count(s)
	}
	r.ended = false
	return true
}

// Commit returns the tree of the node's state under a prefix.
func (r *Repair) Commit(scope address.Prefix) (quorum.Hash, error) {
	all, err := r.ledger.Versions.Commit()
	if err == nil {
		all, err = r.trees.Graft(all, r.atlas.Table.Live().Root, table.Range)
	}
	if err == nil {
		all, err = r.withHorizon(all, r.ledger.Closure.Horizon())
	}
	if err != nil {
		return all, err
	}
	return r.Select(all, scope)
}

// Mail is Commit without the table, and with the orphans.
func (r *Repair) Mail(scope address.Prefix) (quorum.Hash, error) {
	all, err := r.ledger.Versions.Commit()
	if err != nil {
		return all, err
	}
	if all, err = r.trees.Graft(quorum.Hash{}, all, stream.Range(scope)); err != nil {
		return all, err
	}
	return r.withOrphans(all, scope)
}

// Select returns the part of a state with which a section under a prefix starts: its mail, the whole table,
// and the horizon.
func (r *Repair) Select(state quorum.Hash, scope address.Prefix) (quorum.Hash, error) {
	keys, err := r.trees.Graft(quorum.Hash{}, state, merkle.Range{First: table.Range.First, Last: stream.HorizonKey})
	if err != nil {
		return keys, err
	}
	return r.trees.Graft(keys, state, stream.Range(scope))
}

// Absorb returns a state with the mail and the horizon that a sibling has yielded added to it.
func (r *Repair) Absorb(state, yielded quorum.Hash, sibling address.Prefix, birth time.Time) (quorum.Hash, error) {
	state, err := r.inheritHorizon(state, yielded, birth)
	if err != nil {
		return state, err
	}
	return r.trees.Graft(state, yielded, stream.Range(sibling))
}

// Union returns the state that covers this node's own and some others, which it has copied for the purpose Report.
func (r *Repair) Union(own quorum.Hash, others []quorum.Hash) (quorum.Hash, error) {
	versions := map[merkle.Key][]*stream.Record{}
	var entries []chain.TableEntry
	for _, other := range others {
		whole := r.trees.Compare(own, other, merkle.Everything, func(d merkle.Difference) bool {
			if table.Owns(d.Key) {
				e, ok := table.Parse(d.Key, d.To)
				if ok && !r.tableIn(own).Covers(e) {
					entries = append(entries, e)
				}
				return ok || len(d.To) == 0
			}
			mine, _ := stream.ParseRecord(d.Key, d.From)
			theirs, ok := stream.ParseRecord(d.Key, d.To)
			// An acknowledgement on a rival branch is covered as things stand, but not if another report makes that branch win.
			if r.ledger.Records.Adds(mine, theirs) || theirs.Ack != nil {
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
		changes = append(changes, merkle.Record{Key: key, Value: wire.Encode(r.ledger.Records.Join(versions[key]...))})
	}
	keys, err := r.tableIn(own).Join(entries...)
	if err != nil {
		return quorum.Hash{}, err
	}
	return r.trees.Update(keys.Root, changes)
}

// Describe names a tree for a peer that should have another, with the changes between them if they are at most limit.
func (r *Repair) Describe(root, base quorum.Hash, limit int) peer.Tree {
	changes, _ := r.trees.Changes(base, root, limit)
	return peer.Tree{Root: root, Base: base, Changes: changes}
}

// Furnish is Describe with all that a holder of the base would have to fetch, if that is little.
func (r *Repair) Furnish(root, base quorum.Hash) peer.Tree {
	tree, room := r.Describe(root, base, peer.MaxChanges), furnishBytes
	for _, change := range tree.Changes {
		to, box := stream.ParseRecord(change.Key, change.Value)
		if !box || len(change.Value) == 0 {
			continue
		}
		value, _ := r.trees.Get(base, change.Key)
		from, _ := stream.ParseRecord(change.Key, value)
		piece := peer.Piece{Slot: to.Slot()}
		if to.Attested() != from.Attested() {
			piece.Evidence = r.ledger.Records.Evidence(piece.Slot, to.Attested(), false)
		}
		if to.Certified != from.Certified {
			piece.Certificate = r.ledger.Records.Certificate(piece.Slot, to.Certified)
		}
		piece.Messages = r.ledger.Bodies.Page(piece.Slot, to.Head, max(from.Head.Number, to.Released.Number), room)
		if room -= weight(&piece); room <= 0 || len(tree.Pieces) == peer.MaxWants {
			tree.Pieces = nil // some would save no round trip
			break
		}
		tree.Pieces = append(tree.Pieces, piece)
	}
	return tree
}

// Expand stores the nodes of a tree that a peer has described, if it can, and keeps
// its pieces for the next copy, if that is of this tree. It only saves the copy from fetching them.
func (r *Repair) Expand(tree *peer.Tree) {
	size := 0
	for i := range tree.Pieces {
		size += weight(&tree.Pieces[i])
	}
	if size < furnishBytes {
		r.furnished = peer.Tree{Root: tree.Root, Pieces: tree.Pieces}
	}
	if _, present := r.trees.Node(tree.Root); !present && !slices.ContainsFunc(tree.Changes, malformed) {
		_, _ = r.trees.Update(tree.Base, tree.Changes)
	}
}

func malformed(change merkle.Record) bool {
	_, box := stream.ParseRecord(change.Key, change.Value)
	_, entry := table.Parse(change.Key, change.Value)
	return !box && !entry && len(change.Value) > 0
}

// Fetch answers a peer.
func (r *Repair) Fetch(from quorum.PublicKey, m *peer.Fetch) {
	answer, room := &peer.Fetched{Session: m.Session}, answerBytes
	if related := r.trust.Related(from); related || r.Heir(from) {
		for i := 0; i < len(m.Nodes) && room > 0; i++ {
			if node, ok := r.trees.Node(m.Nodes[i]); ok {
				answer.Nodes, room = append(answer.Nodes, node), room-len(node)
			}
		}
		for i := 0; i < len(m.Boxes) && room > 0; i++ {
			if want := &m.Boxes[i]; !related || r.trust.Kin(from, want.Slot.Prefix(chain.MaxDepth)) {
				piece := peer.Piece{Slot: want.Slot, Evidence: r.ledger.Records.Evidence(want.Slot, want.Mark, want.Rivals)}
				piece.Certificate = r.ledger.Records.Certificate(want.Slot, want.Certified)
				piece.Messages = r.ledger.Bodies.Page(want.Slot, want.End, want.After, room)
				answer.Pieces, room = append(answer.Pieces, piece), room-weight(&piece)
			}
		}
		answer.Keys = r.atlas.Table.Show(m.Keys, room)
	}
	r.env.Send(chain.Contact{Key: from}, answer)
}

// weight is about how many bytes a piece takes.
func weight(piece *peer.Piece) (size int) {
	size = len(piece.Rivals) * stream.Size(&mail.Message{})
	for _, m := range piece.Messages {
		size += stream.Size(&m)
	}
	for _, a := range []*mail.Attestation{piece.Attestation, piece.Certificate} {
		if a != nil {
			size += len(wire.Encode(a))
		}
	}
	return size
}

// Sweep deletes a batch of what belongs neither to the ledger, nor to a running copy, nor to
// some trees. It goes on from a cursor, and returns the next one, or nil at the end.
func (r *Repair) Sweep(keep []quorum.Hash, cursor []byte) []byte {
	for _, c := range r.copies {
		keep = append(keep, c.From, c.Root)
	}
	cursor = r.ledger.Versions.Sweep(append(keep, r.offered, r.orphans(), r.atlas.Table.Live().Root), cursor)
	if r.ledger.Versions.SweptEnough(cursor) && !r.DiskFull() {
		return nil
	}
	return cursor
}
