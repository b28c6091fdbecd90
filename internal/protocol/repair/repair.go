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
//
// Calls go down this list, but for the answers that the Fence has held back:
//
//	Repair                         answers peers, and tells the rest of a new root
//	antiEntropy, Surveys           choose whose trees to copy
//	Copies                         walks a tree, and fetches what differs
//	importer                       decides what becomes of each record
//	evidenceChecker, disputeLog    check a record's evidence
//	Orphans, Quarantine            hold mail that its source must certify again
//	States, Arbiter                compute and judge whole states
package repair

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// answerBytes is about the most that one Fetch is answered with. A copy has one under way at a time.
// A former member is a stranger, so with its last message and its framing an answer must stay under a MiB.
const answerBytes = 768 << 10

// Repair answers the peers that copy this node's state, and holds the package's parts.
type Repair struct {
	*view
	Hooks

	States     *States
	Arbiter    *Arbiter
	Copies     *Copies
	Surveys    *Surveys
	Orphans    *Orphans
	Quarantine *Quarantine
	Fence      *Fence

	disputes    *disputeLog
	antiEntropy *antiEntropy

	trust   *trust.Trust
	offered quorum.Hash // the last tree that a peer was told of, and may be copying
}

// Hooks are what the packages above tell this one.
type Hooks struct {
	// Condition returns what the node says with its tree: of itself, and of the asker. Package membership sets it.
	Condition func(asker quorum.PublicKey) (peer.Condition, *peer.Mark)
	// Prove adds what shows that the key's successor is decided, and Proved checks that in an answer. Package
	// membership sets them.
	Prove  func(*peer.Contents)
	Proved func(*peer.Contents) bool
	// Without are the members that the node's operator has told it not to wait for, and Told is when.
	Without []quorum.PublicKey
	Told    time.Time
	// Reclaim asks a stream's source to certify a position again. Package inbox sets it, and brings the answer to
	// Reclaimed.
	Reclaim func(mail.Stream, mail.Position)
	// Question is Reclaim for a position that may be forged. Package inbox sets it too, and brings a denial to
	// Disowned.
	Question func(mail.Stream, mail.Position)
	// Successor reports whether a node is of a section that has yet to take this one's mail. Package membership sets
	// it.
	Successor func(quorum.PublicKey) bool
}

// New returns the part.
func New(
	e *env.Env, a *atlas.Atlas, t *trust.Trust, ledger *stream.Ledger, book *allowance.Book, accounts *space.Accounts,
) *Repair {
	v := &view{env: e, atlas: a, ledger: ledger, trees: ledger.Versions.Trees()}
	r := &Repair{view: v, trust: t, States: &States{v, accounts}, Arbiter: &Arbiter{v}}
	r.Fence = &Fence{view: v, answer: r.Compare}
	r.disputes = &disputeLog{view: v, hooks: &r.Hooks}
	r.Quarantine = &Quarantine{view: v, hooks: &r.Hooks, denied: map[stream.Slot]mail.Position{}}
	r.Orphans = &Orphans{view: v, hooks: &r.Hooks, quarantine: r.Quarantine}
	im := &importer{
		view: v, book: book, space: accounts, states: r.States, arbiter: r.Arbiter, orphans: r.Orphans,
		evidence: evidenceChecker{v, t, r.disputes},
	}
	r.Copies = &Copies{
		view: v, space: accounts, states: r.States, importer: im, disputes: r.disputes, quarantine: r.Quarantine,
	}
	r.Surveys = &Surveys{view: v, hooks: &r.Hooks, copies: r.Copies, disputes: r.disputes}
	r.antiEntropy = &antiEntropy{view: v, surveys: r.Surveys}
	r.antiEntropy.rest()
	return r
}

// Nudge has anti-entropy run soon, because the node has seen that it is behind.
func (r *Repair) Nudge() { r.antiEntropy.nudge() }

// Rebase says whose root the ledger has grown from, or that it has none for the
// present key if that is zero. Evidence is judged against that root, so all copies stop.
func (r *Repair) Rebase(key chain.Ref) {
	r.adopted = key
	r.disputes.reset()
	r.Orphans.reset()
	r.Fence.reset(key)
	if r.based() {
		r.atlas.Rebase()
		r.Orphans.reclaimLater()
		r.Quarantine.question()
	}
	r.Surveys.reset()
	r.Copies.reset()
}

// GoWithout replaces Without and Told, and has the surveys that are running counted again.
func (r *Repair) GoWithout(members []quorum.PublicKey, told time.Time) {
	r.Without, r.Told, r.ended = members, told, true
}

// Recount has the surveys that are running counted again.
func (r *Repair) Recount() { r.ended = true }

// Ended reports whether the next Flush will have something to report.
func (r *Repair) Ended() bool { return r.ended }

// Flush reports whether some copy or survey has ended since the last call.
func (r *Repair) Flush() bool {
	ended := r.ended
	if ended {
		r.Surveys.countAll()
		r.ended = false
	}
	r.antiEntropy.noteDisk(r.States.DiskFull())
	return ended
}

// Refilling reports whether the node has yet to copy the mail that it missed while its disk was full.
func (r *Repair) Refilling() bool { return r.antiEntropy.room == roomRegained }

// Fetch answers a peer.
func (r *Repair) Fetch(from quorum.PublicKey, m *peer.Fetch) {
	answer, room := &peer.Fetched{Session: m.Session}, answerBytes
	if related := r.trust.Related(from); related || r.Successor(from) {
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
	for _, c := range r.Copies.running {
		keep = append(keep, c.From, c.Root)
	}
	if r.States.DiskFull() {
		r.offered = quorum.Hash{} // It would keep mail that has been read until the next peer asks, minutes later.
	}
	keep = append(keep, r.offered, r.Orphans.root(), r.atlas.Table.Live().Root, r.ledger.Closure.List())
	cursor = r.ledger.Versions.Sweep(keep, cursor)
	if r.ledger.Versions.SweptEnough(cursor) && !r.States.DiskFull() {
		return nil
	}
	return cursor
}

// Compare tells a node of the section what this one holds, once it has adopted the same root.
func (r *Repair) Compare(from quorum.PublicKey, m *peer.Compare) {
	own := r.atlas.Own()
	if _, listed := own.Find(from); !listed || m.Key != own.Ref || !r.based() {
		r.atlas.Await(func() { r.Compare(from, m) })
		return
	}
	if seat := own.Roster.Seat(from); m.Back && seat >= 0 && !r.Fence.letThrough(seat, m) {
		return
	}
	if root, err := r.States.Commit(own.Prefix); err == nil {
		r.offered = root
		contents, send := &peer.Contents{Session: m.Session, Root: root}, r.env.Send
		if contents.Condition, contents.Mark = r.Condition(from); contents.Sealed || contents.Forgot {
			send = r.env.Promise // that it signs no more mail under this key
		}
		if contents.Decided {
			r.Prove(contents)
		}
		if r.env.Now.Sub(r.Told) > m.Waited {
			contents.Without = 0 // they may have come back since, and signed with the asker
		}
		send(chain.Contact{Key: from}, contents)
	}
}
