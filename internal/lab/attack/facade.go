package attack

import (
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Facade is a state that a hostile member shows in place of its own: its node's real trees, with records added.
type Facade struct {
	trees   merkle.Store
	records map[merkle.Key]*stream.Record
	pieces  map[stream.Slot]peer.Piece
	keys    table.Proof            // of the entries that it adds to the table
	fetches map[uint64]*peer.Fetch // that the node has yet to answer
}

// overlay reads through to a node's disk, and keeps its own writes in memory.
type overlay struct {
	*kv.Memory
	disk kv.Store
}

func (o overlay) Get(key []byte) ([]byte, bool) {
	if value, ok := o.Memory.Get(key); ok {
		return value, true
	}
	return o.disk.Get(key)
}

// NewFacade returns a facade with nothing on it yet.
func NewFacade(disk kv.Store) *Facade {
	f := &Facade{trees: merkle.Open(overlay{kv.NewMemory(), disk}), fetches: map[uint64]*peer.Fetch{}}
	f.records, f.pieces = map[merkle.Key]*stream.Record{}, map[stream.Slot]peer.Piece{}
	return f
}

// Len is the number of records on the facade.
func (f *Facade) Len() int { return len(f.records) + len(f.keys.Keys) }

// Add puts a record on the facade, with what is given to those who fetch it: the messages and evidence of an update.
func (f *Facade) Add(record *stream.Record, shown stream.Update) {
	piece := peer.Piece{Slot: record.Slot(), Messages: slices.Clone(shown.Messages), Evidence: shown.Evidence}
	slices.Reverse(piece.Messages)
	f.records[stream.KeyOf(piece.Slot)], f.pieces[piece.Slot] = record, piece
}

// List puts on the facade the entries of a proof's certificates, and gives that proof to those who fetch any key.
func (f *Facade) List(proof table.Proof) { f.keys = proof }

// Over returns a tree of the node's with the facade's records added.
func (f *Facade) Over(root quorum.Hash) quorum.Hash {
	var changes []merkle.Record
	for _, key := range slices.SortedFunc(maps.Keys(f.records), merkle.Key.Compare) {
		changes = append(changes, merkle.Record{Key: key, Value: wire.Encode(f.records[key])})
	}
	over, _ := f.trees.Update(root, changes)
	for _, certificate := range f.keys.Certificates {
		joined, _ := table.Tree{Store: f.trees, Root: over}.Join(certificate.Entries...)
		over = joined.Root
	}
	return over
}

// Hear notes what the node is asked for.
func (f *Facade) Hear(message peer.Message) {
	if fetch, ok := message.(*peer.Fetch); ok && f.Len() > 0 {
		f.fetches[fetch.Session] = fetch
	}
}

// Dress alters a message of the node's so that it shows the facade, and says what it has done, if anything.
func (f *Facade) Dress(n *chain.Network, secret *quorum.Secret, message peer.Message) (what string) {
	if f.Len() == 0 {
		return ""
	}
	if answer, ok := message.(*peer.Fetched); ok {
		return f.answer(answer)
	}
	if swapTree(n, secret, message, f.Over) {
		return "listed"
	}
	return ""
}

// swapTree replaces the state that a message names, and reports whether it names one.
func swapTree(n *chain.Network, secret *quorum.Secret, message peer.Message, swap func(quorum.Hash) quorum.Hash) bool {
	switch m := message.(type) {
	case *peer.Contents:
		m.Root = swap(m.Root)
	case *peer.Prepare:
		m.Snapshot = peer.Tree{Root: swap(m.Snapshot.Root)}
	case *peer.Level:
		if m.Stage < peer.Copying {
			return false
		}
		m.Root = swap(m.Root)
	case *peer.Report:
		m.State = peer.Tree{Root: swap(m.State.Root)}
		m.Signature = n.Sign(secret, peer.ReportDigest(n, m.Key.ID, m.State.Root))
	default:
		return false
	}
	return true
}

func (f *Facade) answer(answer *peer.Fetched) (what string) {
	fetch, ok := f.fetches[answer.Session]
	if !ok {
		return ""
	}
	delete(f.fetches, answer.Session)
	answer.Nodes = f.Answer(fetch).Nodes
	if len(fetch.Keys) > 0 && len(f.keys.Keys) > 0 {
		answer.Keys, what = f.keys, "fetched"
	}
	for i, piece := range answer.Pieces {
		if shown, ok := f.pieces[piece.Slot]; ok {
			answer.Pieces[i], what = shown, "fetched"
		}
	}
	return what
}

// Answer returns what the facade alone has to say to a Fetch.
func (f *Facade) Answer(fetch *peer.Fetch) *peer.Fetched {
	answer := &peer.Fetched{Session: fetch.Session, Keys: f.keys}
	for _, hash := range fetch.Nodes {
		if node, ok := f.trees.Node(hash); ok {
			answer.Nodes = append(answer.Nodes, node)
		}
	}
	for _, want := range fetch.Boxes {
		if piece, ok := f.pieces[want.Slot]; ok {
			answer.Pieces = append(answer.Pieces, piece)
		}
	}
	return answer
}

// Pages returns an answer that brings the facade's pieces unasked.
func (f *Facade) Pages(session uint64) *peer.Fetched {
	answer := &peer.Fetched{Session: session}
	for _, key := range slices.SortedFunc(maps.Keys(f.records), merkle.Key.Compare) {
		answer.Pieces = append(answer.Pieces, f.pieces[stream.SlotAt(key)])
	}
	answer.Pieces = answer.Pieces[:min(len(answer.Pieces), peer.MaxWants)]
	return answer
}
