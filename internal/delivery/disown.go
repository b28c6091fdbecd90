package delivery

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An inbox's hearsay waits for its source. If the mail is still on its way, the next parcel confirms it, and if it has been released, a new
// certificate does. It is denied only if a quorum of the source's members hold a rival, since no other chain can then have been certified.
// That they lack it is not enough: members with old disks may have made a root that forgot a receipt. Each asker hears them for itself, so that takes no round.
//
// Mail that a former member brings back is asked about in the same way. If a quorum cannot sign for it, no section will ever take it, and its holder need not wait.

// denials are the answers of one key's members.
type denials struct {
	held   []mail.Position
	forked int
	beyond []uint64 // for those that have a rival, the number up to which they may agree
}

// question asks a stream's source to confirm or deny a position. The caller comes again if it does neither.
func (d *Desk) question(stream mail.Stream, position mail.Position) {
	d.reclaim(stream, position)
	r, source := d.reclaims[reclaim{stream, position}], stream.Owner(mail.Outbox)
	if r == nil || r.denials != nil {
		return
	}
	r.heard, r.denials = map[quorum.PublicKey]bool{}, map[chain.Ref]*denials{}
	self, signed := d.ownContact()
	members, _ := d.Trust.Members(source)
	var contacts []chain.Contact
	for _, member := range members {
		contacts = append(contacts, member.Contact)
	}
	d.Relay.SendTo(source, &peer.Recertify{From: self, Signed: signed, Stream: stream, Position: position, Doubt: true}, contacts...)
}

// disown answers that with what this member has in its place. Of an outbox that is forked, only what is certain counts.
func (d *Desk) disown(m *peer.Recertify) {
	d.Env.Cause.Wasted += quota.Signature
	own, serving := d.Atlas.Serving()
	e := d.Ledger.Get(mail.Outbox, m.Stream)
	held, known := d.Ledger.Position(e, min(m.Position.Number, e.Deliverable()))
	if !known {
		held = e.Released
	}
	if !serving || e.Hearsay || held == m.Position {
		return
	}
	answer := &peer.Disowned{Key: own.Ref, Stream: m.Stream, Position: m.Position, Held: held, Unconfirmed: e.Unconfirmed, Forked: e.Forked}
	d.Env.Send(d.vetContact(m.From, m.Signed), answer)
}

// Disowned takes a member's answer, and acts on what a quorum of one live key has said.
func (d *Desk) Disowned(from quorum.PublicKey, m *peer.Disowned) {
	r := d.reclaims[reclaim{m.Stream, m.Position}]
	if r == nil || r.denials == nil || !m.Key.Prefix.Contains(m.Stream.Owner(mail.Outbox)) {
		return
	}
	d.Trust.Await(m.Key, d.prover(m.Key, from), func() {
		key, err := d.Atlas.Key(d.Env.Now, m.Key)
		if err != nil || !key.Roster.Has(from) || r.heard[from] {
			return
		}
		if r.heard[from] = true; r.denials[m.Key] == nil {
			r.denials[m.Key] = new(denials)
		}
		d.noteRival(r.denials[m.Key], key.Roster, m)
		d.noteHeld(r.denials[m.Key], key.Roster, m)
	})
}

// noteRival counts an answer that shows a rival of an inbox's hearsay.
func (d *Desk) noteRival(all *denials, roster quorum.Roster, m *peer.Disowned) {
	inbox := d.Ledger.Get(mail.Inbox, m.Stream)
	held, known := d.Ledger.Position(inbox, m.Held.Number)
	if !known || !d.Ledger.Holds(inbox, m.Position) || m.Held.Number <= inbox.Witnessed().Number {
		return
	}
	if held == m.Held {
		d.reclaim(m.Stream, held) // so much may be genuine
		return
	}
	if m.Unconfirmed {
		return
	}
	all.beyond = append(all.beyond, m.Held.Number-1)
	if slices.Sort(all.beyond); len(all.beyond) >= roster.Quorum() {
		d.Repair.Disowned(m.Stream, m.Position, all.beyond[roster.Quorum()-1])
	}
}

// noteHeld counts any answer. Once a quorum cannot sign for a position, it asks for as much as over a third have, since one of those is honest.
func (d *Desk) noteHeld(all *denials, roster quorum.Roster, m *peer.Disowned) {
	if m.Forked {
		all.forked++
	}
	if all.held = append(all.held, m.Held); len(all.held) != roster.Quorum() {
		return
	}
	slices.SortStableFunc(all.held, func(a, b mail.Position) int { return cmp.Compare(b.Number, a.Number) })
	part := all.held[roster.Witnesses()-1].Number
	if all.forked < roster.Witnesses() {
		d.handBack(m.Stream, all.held[roster.Witnesses()-1])
	}
	if part >= m.Position.Number {
		part = 0 // the source has another chain, or has gone on and forgotten this part of it
	}
	for _, held := range all.held {
		if held.Number == part && part > d.Ledger.Get(mail.Inbox, m.Stream).Witnessed().Number {
			d.reclaim(m.Stream, held)
		}
	}
	d.Repair.Abandoned(m.Stream, m.Position, part)
}
