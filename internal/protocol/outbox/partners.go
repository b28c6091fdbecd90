package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A slow destination gives no receipt, just like one whose listed members have gone. If every member of every source
// then asked wide for the census, all those questions would land on the slow destination and keep it slow.
//
// So a member puts off its wide question while all its partners, the members that face it, have taken its offer, and no
// fellow has faced another key. Liars take offers too. But holders that face one live key face over a third of it, so
// one has an honest partner. That partner records the mail, or has gone, and then its holder asks wide and finds a later key.
//
// Invariant: if two honest holders have faced different keys, neither puts off its question for longer than a message
// between them takes. One that puts it off names its key to all, and one that hears of another key names its own.

// Partners decides whether a member's turn at a delivery needs a wide question.
type Partners struct {
	view
	pending  *pending
	attempts *attempts
	searches searcher
}

// searcher is the dispatcher.
type searcher interface {
	// putsOff reports whether a wide question for a delivery's destination has been put off, and widen asks it.
	putsOff(*pendingDelivery) bool
	widen(*pendingDelivery)
}

// facing is what a member knows of the turns at one delivery.
type facing struct {
	// The member's latest offer in a turn, the key that it faced, and its partners that have not taken it.
	attempt *attempt
	key     quorum.Hash
	silent  []chain.Contact
	review  env.Timer

	// The first key that any member is known to have faced, the fellows that have named it, and whether any has another.
	first    quorum.Hash
	namers   []quorum.PublicKey
	disputed bool
	named    bool // this member has named its key
	relied   bool // some member has named one
}

// taken reports whether a delivery's wide question may be put off.
func (d *pendingDelivery) taken() bool {
	f := d.facing
	return d.offered && f != nil && f.answered() && !f.disputed
}

func (f *facing) answered() bool { return f.key != quorum.Hash{} && len(f.silent) == 0 }

// offered notes a member's offer to its partners.
func (ps *Partners) offered(at *attempt, partners []chain.Contact) {
	d, key := at.delivery, ps.Trust.ListedKey(at.delivery.stream.Recipient)
	f := d.note(key)
	f.named = f.named && f.key == key
	f.attempt, f.key, f.silent = at, key, slices.Clone(partners)
	ps.Env.Set(&f.review, 2*ps.Env.Timeout(), func() { ps.review(d) })
	ps.dispute(d)
}

// note takes a key that some member has faced.
func (d *pendingDelivery) note(key quorum.Hash) *facing {
	if d.facing == nil {
		d.facing = &facing{first: key}
	}
	d.facing.disputed = d.facing.disputed || key != d.facing.first
	return d.facing
}

// review ends the time for which an offer is left to bring its receipt.
func (ps *Partners) review(d *pendingDelivery) {
	switch {
	case !ps.pending.alive(d) || d.held == 0:
	case !d.taken():
		ps.searches.widen(d)
	case ps.searches.putsOff(d):
		ps.rely(d)
	}
}

// rely names the key of an offer that has been taken, unless so many fellows have that one of them is honest.
func (ps *Partners) rely(d *pendingDelivery) {
	if len(d.facing.namers) <= len(ps.Atlas.Own().Roster)/3 {
		ps.name(d)
	}
}

// dispute names this member's key if it differs from another that has been faced, and a fellow may rely on that.
func (ps *Partners) dispute(d *pendingDelivery) {
	if f := d.facing; f.disputed && f.attempt != nil && f.relied {
		ps.name(d)
	}
}

func (ps *Partners) name(d *pendingDelivery) {
	if f := d.facing; !f.named {
		f.named, f.relied = true, true
		ps.Env.SendAll(ps.Atlas.Own().Members, &peer.Faced{Stream: d.stream, Key: f.key})
	}
}

// Taken takes a partner's answer.
func (ps *Partners) Taken(from quorum.PublicKey, m *peer.Taken) {
	at, sent := ps.attempts.byToken[m.Token], func(c chain.Contact) bool { return c.Key == from }
	if at == nil || at.delivery.facing == nil || at.delivery.facing.attempt != at || !slices.ContainsFunc(at.to, sent) {
		return
	}
	d, f := at.delivery, at.delivery.facing
	putOff := d.taken()
	if f.silent = slices.DeleteFunc(f.silent, sent); m.Withdrawn {
		f.disputed = true
	}
	ps.follow(d, putOff)
}

// Faced takes a fellow's key.
func (ps *Partners) Faced(from quorum.PublicKey, m *peer.Faced) {
	d := ps.pending.bySlot[stream.SlotOf(mail.Outbox, m.Stream)]
	if d == nil || !ps.Atlas.Own().Roster.Has(from) {
		return
	}
	putOff := d.taken()
	f := d.note(m.Key)
	if f.relied = true; !slices.Contains(f.namers, from) && len(f.namers) < quorum.MaxSeats {
		f.namers = append(f.namers, from)
	}
	ps.dispute(d)
	ps.follow(d, putOff)
}

// follow acts at once on a change of whether a delivery's question is put off, unless its review is yet to come.
func (ps *Partners) follow(d *pendingDelivery, wasPutOff bool) {
	if d.taken() != wasPutOff && !d.facing.review.Running() {
		ps.review(d)
	}
}
