package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A receipt is for a stream's head, which an old copy of the sender may know nothing of. So it asks for a recount: the
// hashes that lead there from its own message's place. They prove themselves, so a member that was away for
// some messages takes those from the others.

// maxRecounts wait for other members' hashes at once.
const maxRecounts = 16

var (
	errContested = fmt.Errorf("%w for the other message that has this number", mail.ErrPending)
	errPassed    = fmt.Errorf("%w, or else so long ago that this node cannot tell", mail.ErrConflict)
)

// storeRecounted is store for a send that asks for a recount. A rival is no reason to refuse that, unless the stream is
// closed.
func (cs *calls) storeRecounted(s *send, old *stream.Entry) error {
	if s.last <= old.Released.Number {
		return nil
	}
	err := cs.apply(s, old)
	if errors.Is(err, mail.ErrConflict) && !old.Forked {
		return errContested
	}
	return err
}

// recount is the search for the hashes from the place of a send's message to a receipt's position.
type recount struct {
	asked  mail.Header
	answer call.Delivered
	steps  map[uint64][]peer.Hashed // by number, as far as they differ
	heard  map[quorum.PublicKey]bool
	timer  env.Timer
}

// add takes one member's steps, and of those one for each number.
func (r *recount) add(steps []peer.Hashed) {
	last := r.asked.After.Number
	for _, step := range steps {
		number := step.Position.Number
		if number <= last || number > r.answer.Attestation.Position.Number {
			return
		}
		if !slices.Contains(r.steps[number], step) {
			r.steps[number] = append(r.steps[number], step)
		}
		last = number
	}
}

// contents follows the chain back from the receipt, so that each step is proved before the next is sought.
func (r *recount) contents(n *chain.Network) (contents []quorum.Hash, ok bool) {
	receipt := &r.answer.Attestation
	for at := receipt.Position; at != r.asked.After; {
		candidates := r.steps[at.Number-1]
		if at.Number-1 == r.asked.After.Number {
			candidates = []peer.Hashed{{Position: r.asked.After}}
		}
		before := -1
		step := slices.IndexFunc(r.steps[at.Number], func(step peer.Hashed) bool {
			before = slices.IndexFunc(candidates, func(c peer.Hashed) bool {
				return step.Position == at && c.Position.Next(n, receipt.Stream, step.Content) == at
			})
			return before >= 0
		})
		if step < 0 {
			return nil, false
		}
		contents, at = append(contents, r.steps[at.Number][step].Content), candidates[before].Position
	}
	slices.Reverse(contents)
	return contents, true
}

// hashes returns what this node has of an outbox's messages after one number and up to another, if a receipt has room
// for so many.
func (v *view) hashes(name mail.Stream, after, last uint64) (steps []peer.Hashed) {
	entry := v.Ledger.Get(mail.Outbox, name)
	for before := after; before < last && last-after <= mail.Window; before++ {
		position, placed := v.Ledger.Position(entry, before+1)
		if content, known := v.Ledger.Content(entry, before+1); known && placed {
			steps = append(steps, peer.Hashed{Position: position, Content: content})
		}
	}
	return steps
}

// beginRecount returns a search that has this node's hashes, and the send's own.
func (cs *calls) beginRecount(s *send, answer call.Delivered) *recount {
	r := &recount{asked: *s.recount, answer: answer, steps: map[uint64][]peer.Hashed{}}
	name, after, last := answer.Attestation.Stream, r.asked.After, answer.Attestation.Position.Number
	cs.Env.Charge(s.host, quota.Lookup*time.Duration(min(last-after.Number, mail.Window)))
	r.add([]peer.Hashed{{Position: after.Next(cs.Env.Net, name, r.asked.Payload), Content: r.asked.Payload}})
	r.add(cs.hashes(name, after.Number, last))
	return r
}

// recount returns the content hashes from the place of a send's message to a receipt's position, if this node has them
// all.
func (cs *calls) recount(s *send, receipt *mail.Attestation) (contents []quorum.Hash, ok bool) {
	return cs.beginRecount(s, call.Delivered{Attestation: *receipt}).contents(cs.Env.Net)
}

// gatherHashes asks the other members for a recount that this node cannot give alone, and answers the send's call.
func (cs *calls) gatherHashes(s *send, answer call.Delivered) {
	if len(cs.recounts) >= maxRecounts {
		cs.Env.Refuse(s.id, fmt.Errorf("%w: too many recounts are under way", mail.ErrOverloaded))
		return
	}
	if cs.recounts == nil {
		cs.recounts = map[call.ID]*recount{}
	}
	receipt, id := &answer.Attestation, s.id
	answer.Proof = cs.proof(receipt, s.known)
	r := cs.beginRecount(s, answer)
	r.heard, cs.recounts[id] = map[quorum.PublicKey]bool{cs.Env.Self.Key: true}, r
	cs.Env.Set(&r.timer, cs.Env.Timeout(), func() { cs.endRecount(id, true) })
	ask := &peer.AskHashes{Token: uint64(id), Stream: receipt.Stream}
	ask.After, ask.Last = r.asked.After.Number, receipt.Position.Number
	cs.Env.SendAll(cs.Atlas.Own().Members, ask)
}

// endRecount answers a call whose hashes are all there. It refuses one that lacks some, if no more will come.
func (cs *calls) endRecount(id call.ID, final bool) {
	r := cs.recounts[id]
	switch contents, ok := r.contents(cs.Env.Net); {
	case ok:
		r.answer.Recounted = contents
		cs.Env.Reply(id, r.answer, true)
	case final:
		cs.Env.Refuse(id, errPassed)
	default:
		return
	}
	cs.Env.Stop(&r.timer)
	delete(cs.recounts, id)
}

// AskHashes answers a fellow member that is making a recount.
func (o *Outbox) AskHashes(from quorum.PublicKey, m *peer.AskHashes) {
	if o.IsPeer(from) {
		o.Env.Cause.Wasted += quota.Lookup * time.Duration(min(m.Last-m.After, mail.Window))
		o.Env.Send(chain.Contact{Key: from}, &peer.Hashes{Token: m.Token, Steps: o.calls.hashes(m.Stream, m.After, m.Last)})
	}
}

// Hashes takes that answer.
func (o *Outbox) Hashes(from quorum.PublicKey, m *peer.Hashes) {
	id := call.ID(m.Token)
	if r := o.calls.recounts[id]; r != nil && o.IsPeer(from) && !r.heard[from] {
		r.heard[from] = true
		r.add(m.Steps)
		o.calls.endRecount(id, len(r.heard) >= len(o.Atlas.Own().Roster))
	}
}
