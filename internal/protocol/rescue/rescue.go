// Package rescue carries out a rescue order, by which the anchors' operators bring stopped sections back.
//
//	operators                  member                              anchor
//	order.Entry         ->     stops waiting for the absent
//	                           agrees on a successor, as ever
//	                           Petition, if the key has expired -> signs for one successor of that key
//	                           makes the checkpoint             <- AnchorVote
//
// A section without a quorum petitions twice: for the interim key that the order names, and for that key's successor.
// An order changes no rule by which a key comes to count. Verifiers see only links and checkpoints, and any two
// checkpoints share an anchor. Without an order the package only answers surveys.
package rescue

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/membership"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// stepEvery is how often a member of a section under an order looks at how far that has come.
const stepEvery = 2 * time.Second

var entryKey = kv.Key(kv.Self, []byte("rescue"))

// Rescue is one node's part.
type Rescue struct {
	env        *env.Env
	atlas      *atlas.Atlas
	trust      *trust.Trust
	moves      *directory.Directory
	membership *membership.Membership
	register   *register.Keeper

	started     time.Time
	entry       *order.Entry // the latest for the node's section, or nil
	petition    *petition
	petitioners map[chain.Ref]quorum.Seats // at an anchor, by entry: the survivors that want an early refounding
	// neverLive has the statements for which this anchor first signed when their keys had already expired.
	neverLive map[quorum.Hash]bool
	board     board
	timer     env.Timer
	refounded time.Time // the last refounding of its section that has been logged
}

// New restores the part.
func New(
	e *env.Env, a *atlas.Atlas, t *trust.Trust, moves *directory.Directory, m *membership.Membership, k *register.Keeper,
) *Rescue {
	r := &Rescue{env: e, atlas: a, trust: t, moves: moves, membership: m, register: k, started: e.Now, board: board{}}
	r.petitioners, r.neverLive = map[chain.Ref]quorum.Seats{}, map[quorum.Hash]bool{}
	if saved := new(order.Entry); kv.Load(e.Store, entryKey, saved) {
		r.entry = saved
	}
	return r
}

// Order takes entries from an operator, or a page of drafts.
func (r *Rescue) Order(id call.ID, request call.Rescue) {
	if request.Page != nil {
		if err := r.board.post(r.env, request.Page); err != nil {
			r.env.Refuse(id, err)
			return
		}
	}
	for i := range request.Entries {
		entry := &request.Entries[i]
		if r.atlas.Anchor() && entry.Instructs(r.env.Net, r.env.Now, r.env.Anchor.Public()) {
			r.atlas.TakeOrdered(new(entry.Key))
			if entry.Signed.Certificate.Signers.Len() < r.env.Net.Latest().Threshold {
				continue
			}
		}
		if err := r.take(entry); err != nil {
			r.env.Refuse(id, fmt.Errorf("%w: %w", mail.ErrSignature, err))
			return
		}
	}
	if slices.ContainsFunc(request.Entries, r.leavesWaiting) {
		r.env.Refuse(id, fmt.Errorf("%w: it has restarted since the order was drafted", mail.ErrUnavailable))
		return
	}
	r.env.ReplySynced(id, call.Done{})
}

// Ordered takes an entry from a peer.
func (r *Rescue) Ordered(m *peer.Ordered) {
	if r.entry == nil || r.entry.Signed.For != m.Signed.For {
		r.takeFromPeer(&m.Entry)
	}
}

func (r *Rescue) takeFromPeer(entry *order.Entry) (counts bool) {
	err := r.take(entry)
	if errors.Is(err, chain.ErrInvalid) {
		r.env.Reject("rescue order", err)
	}
	return err == nil
}

// take checks an entry, trusts its key, and keeps the entry if it is the latest for the node's section.
func (r *Rescue) take(entry *order.Entry) error {
	if err := entry.Check(r.env.Net, r.env.Now); err != nil {
		return err
	}
	r.atlas.TakeOrdered(new(entry.Key))
	if !entry.Issued.Before(entry.Settled(r.env.Net)) {
		r.register.Stopped(entry.Key.Ref(r.env.Net))
	}
	ours := entry.Key.Roster.Has(r.env.Self.Key) || entry.Covers(r.env.Net, r.atlas.Own().Trusted)
	if ours && (r.entry == nil || entry.Issued.After(r.entry.Issued)) {
		r.env.Log.Warn("the anchors' operators have ordered a rescue of this section", "key", entry.Key.Ref(r.env.Net),
			"absent", entry.Absent.Len(), "refounds", entry.Refounds(), "until", entry.Until(r.env.Net))
		r.entry, r.petition = new(*entry), nil
		r.env.Store.Put(entryKey, wire.Encode(entry))
		r.Changed()
	}
	return nil
}

// underOrder reports whether the node is a member of a key that an order covers now.
func (r *Rescue) underOrder() bool {
	if r.entry == nil || !r.entry.InForce(r.env.Net, r.env.Now) {
		return false
	}
	own := r.atlas.Own()
	return own.Census != nil && own.Roster.Has(r.env.Self.Key) && r.entry.Covers(r.env.Net, own.Trusted)
}

// behindOrder reports whether an order that counts now is for a later key than the node's own.
// All its members' disks may be from before that key, so that none can show it to another.
func (r *Rescue) behindOrder() bool {
	if r.entry == nil || !r.entry.InForce(r.env.Net, r.env.Now) {
		return false
	}
	return r.entry.Key.Prefix.Contains(r.atlas.Home()) && r.atlas.Own().Generation < r.entry.Key.Generation
}

// Changed tells the part that the atlas has.
func (r *Rescue) Changed() {
	if at := r.atlas.Own().Refounded; at.After(r.refounded) {
		r.refounded = at
		r.env.Log.Warn("the section lost its quorum and was founded again, so older mail may be missing", "at", at)
	}
	if !r.timer.Running() && (r.underOrder() || r.behindOrder()) {
		r.env.Set(&r.timer, 0, r.step)
	}
}

// step runs until the section has a key that the order does not cover.
func (r *Rescue) step() {
	if !r.underOrder() && !r.behindOrder() {
		r.petition = nil
		return
	}
	r.env.Set(&r.timer, r.env.Jitter(stepEvery), r.step)
	if r.behindOrder() {
		r.atlas.TakeOrdered(new(r.entry.Key)) // once the node's own key has expired
		return
	}
	own := r.atlas.Own()
	if fellow, ok := r.env.Pick(own.Members); ok {
		r.env.Send(fellow, &peer.Ordered{Entry: *r.entry})
	}
	r.endWaits()
	if !r.atlas.Live(own.Key) {
		r.press()
	}
}

// startedSince reports whether an entry is too old to end this node's waits. The operators' word is about the time of
// the drafting. If the key was live then, the section may have healed and signed mail before a later start.
func (r *Rescue) startedSince(e *order.Entry) bool {
	return e.Issued.Before(r.atlas.Own().Expiry(r.env.Net)) && r.started.After(e.Issued)
}

// leavesWaiting reports whether an entry is meant to end a wait of this node's, and cannot.
func (r *Rescue) leavesWaiting(e order.Entry) bool {
	if e.Refounds() || e.Key.Ref(r.env.Net) != r.atlas.Own().Ref || !r.startedSince(&e) {
		return false
	}
	return len(r.membership.Awaited()) > 0 || r.membership.Recovery.KeyCheck.Unconfirmed()
}

// endWaits ends the node's wait for the absent members, and for the disks that other members have lost.
func (r *Rescue) endWaits() {
	e, own := r.entry, r.atlas.Own()
	if own.Interim() {
		r.membership.Recovery.Disk.AcceptLoss()
	}
	if e.Refounds() || r.startedSince(e) {
		return
	}
	r.membership.Recovery.Disk.AcceptLoss()
	self := func(member quorum.PublicKey) bool { return member == r.env.Self.Key }
	r.membership.Recovery.Disk.GoWithout(slices.DeleteFunc(e.Key.Roster.Members(e.Absent), self), e.Issued)
}
