package delivery

import (
	"maps"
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

// question asks a stream's source to confirm or deny a position. The caller comes again if it does neither.
func (d *Desk) question(stream mail.Stream, position mail.Position) {
	d.reclaim(stream, position)
	r, source := d.reclaims[reclaim{stream, position}], stream.Owner(mail.Outbox)
	if r == nil || r.denials != nil {
		return
	}
	r.heard, r.denials = map[quorum.PublicKey]bool{}, map[chain.Ref]map[quorum.PublicKey]uint64{}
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
	held, _ := d.Ledger.Position(e, min(m.Position.Number, e.Deliverable()))
	if !serving || e.Hearsay || e.Unconfirmed || held.Number == 0 || held == m.Position {
		return
	}
	answer := &peer.Disowned{Key: own.Ref, Stream: m.Stream, Position: m.Position, Held: held}
	d.Env.Send(d.vetContact(m.From, m.Signed), answer)
}

// Disowned counts a member's denial, and acts on as much as a quorum of one live key has denied.
func (d *Desk) Disowned(from quorum.PublicKey, m *peer.Disowned) {
	r := d.reclaims[reclaim{m.Stream, m.Position}]
	if r == nil || r.denials == nil || !m.Key.Prefix.Contains(m.Stream.Owner(mail.Outbox)) {
		return
	}
	d.Trust.Await(m.Key, d.prover(m.Key, from), func() {
		key, err := d.Atlas.Key(d.Env.Now, m.Key)
		if err != nil || !key.Roster.Has(from) {
			return
		}
		inbox := d.Ledger.Get(mail.Inbox, m.Stream)
		held, known := d.Ledger.Position(inbox, m.Held.Number)
		if !known || !d.Ledger.Holds(inbox, m.Position) || m.Held.Number <= inbox.Witnessed().Number || r.heard[from] {
			return
		}
		if r.heard[from] = true; held == m.Held {
			d.reclaim(m.Stream, held) // so much may be genuine
			return
		}
		if r.denials[m.Key] == nil {
			r.denials[m.Key] = map[quorum.PublicKey]uint64{}
		}
		r.denials[m.Key][from] = m.Held.Number - 1
		if numbers := slices.Sorted(maps.Values(r.denials[m.Key])); len(numbers) >= key.Roster.Quorum() {
			d.Repair.Disowned(m.Stream, m.Position, numbers[key.Roster.Quorum()-1])
		}
	})
}
