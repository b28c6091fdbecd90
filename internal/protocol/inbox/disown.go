package inbox

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An inbox's unverified mail waits for its source. If the mail is still on its way, the next parcel confirms it, and if
// it has been released, a new certificate does. It is denied only if a quorum of the source's members hold a rival,
// since no other chain can then have been certified. That they lack it is not enough: members with old disks may have
// made a root that forgot a receipt. Each asker hears them for itself, so that takes no round.
//
// Mail that a former member brings back is asked about in the same way. If a quorum cannot sign for it, no section will ever take it, and its holder need not wait.

// denials are the answers of one key's members.
type denials struct {
	held   []mail.Position
	forked int
	closed int
	beyond []uint64 // for those that have a rival, the number up to which they may agree
}

// question asks a stream's source to confirm or deny a position. The caller comes again if it does neither.
func (in *Inbox) question(stream mail.Stream, position mail.Position) {
	if in.certifiesItself(stream, position) {
		in.Repair.Orphans.Settle(stream, position)
		in.reclaim(stream, position)
		return
	}
	if in.closed[stream] {
		in.Repair.Orphans.Abandoned(stream, position, 0)
		in.Repair.Orphans.Settle(stream, position)
		return
	}
	if in.Ledger.Forgotten(mail.Inbox, stream) {
		in.reclaimUnlessClosed(stream, position)
	} else {
		in.reclaim(stream, position)
	}
	r, source := in.reclaims[reclaim{stream, position}], stream.Owner(mail.Outbox)
	if r == nil || r.denials != nil {
		return
	}
	r.heard, r.denials = map[quorum.PublicKey]bool{}, map[chain.Ref]*denials{}
	if !in.Atlas.Settled() {
		in.Trust.Poll(source, nil) // no section tells this node who sits there now
	}
	self, signed := in.OwnContact()
	members, _ := in.Trust.Members(source)
	var contacts []chain.Contact
	for _, member := range members {
		contacts = append(contacts, member.Contact)
	}
	in.Relay.SendTo(source, &peer.Recertify{From: self, Signed: signed, Stream: stream, Position: position, Doubt: true}, contacts...)
}

// Disowned takes a member's answer, and acts on what a quorum of one live key has said.
func (in *Inbox) Disowned(from quorum.PublicKey, m *peer.Disowned) {
	r := in.reclaims[reclaim{m.Stream, m.Position}]
	if r == nil || r.denials == nil || !m.Key.Prefix.Contains(m.Stream.Owner(mail.Outbox)) {
		return
	}
	in.Trust.Await(m.Key, in.Prover(m.Key, from), func() {
		key, err := in.Atlas.Key(in.Env.Now, m.Key)
		if err != nil || !key.Roster.Has(from) || r.heard[from] {
			return
		}
		if r.heard[from] = true; r.denials[m.Key] == nil {
			r.denials[m.Key] = new(denials)
		}
		in.noteClosed(r.denials[m.Key], key.Roster, m)
		in.noteRival(r.denials[m.Key], key.Roster, m)
		in.noteHeld(r.denials[m.Key], key.Roster, m)
		if all := r.denials[m.Key]; len(all.held) >= key.Roster.Quorum() && all.closed >= key.Roster.Witnesses() {
			r.closed = true
		}
	})
}

// noteClosed counts an answer that says that the stream is closed. Once an honest member has, no answer can change.
func (in *Inbox) noteClosed(all *denials, roster quorum.Roster, m *peer.Disowned) {
	if m.Closed {
		all.closed++
	}
	if all.closed >= roster.Witnesses() && !in.orphanAfter(m.Stream, 0).Empty() {
		in.closed[m.Stream] = true
	}
}

// noteRival counts an answer that shows a rival of an inbox's unverified mail.
func (in *Inbox) noteRival(all *denials, roster quorum.Roster, m *peer.Disowned) {
	inbox := in.Ledger.Get(mail.Inbox, m.Stream)
	held, known := in.Ledger.Position(inbox, m.Held.Number)
	if !known || !in.Ledger.Holds(inbox, m.Position) || m.Held.Number <= inbox.Witnessed().Number {
		return
	}
	if held == m.Held {
		in.reclaim(m.Stream, held) // so much may be genuine
		return
	}
	if m.Unconfirmed {
		return
	}
	all.beyond = append(all.beyond, m.Held.Number-1)
	if slices.Sort(all.beyond); len(all.beyond) >= roster.Quorum() {
		in.Repair.Quarantine.Disowned(m.Stream, m.Position, all.beyond[roster.Quorum()-1])
	}
}

// noteHeld counts any answer. Once a quorum cannot sign for a position, it asks for as much as over a third have, since one of those is honest.
func (in *Inbox) noteHeld(all *denials, roster quorum.Roster, m *peer.Disowned) {
	if m.Forked {
		all.forked++
	}
	if all.held = append(all.held, m.Held); len(all.held) != roster.Quorum() {
		return
	}
	slices.SortStableFunc(all.held, func(a, b mail.Position) int { return cmp.Compare(b.Number, a.Number) })
	part := all.held[roster.Witnesses()-1].Number
	if run := in.nextOrphans(m, all, roster); len(run) > 0 {
		in.handBack(m, run)
	} else {
		in.Repair.Orphans.Settle(m.Stream, m.Position)
		in.seekReceipt(m.Stream, m.Position)
	}
	if part >= m.Position.Number {
		part = 0 // the source has another chain, or has gone on and forgotten this part of it
	}
	for _, held := range all.held {
		if held.Number == part && part > in.Ledger.Get(mail.Inbox, m.Stream).Witnessed().Number {
			in.reclaim(m.Stream, held)
		}
	}
	in.Repair.Orphans.Abandoned(m.Stream, m.Position, part)
}

// Old disks can make a source forget mail that it has certified. It can then neither confirm nor deny that, and no inbox may believe the old
// certificate. But the messages still have their sender's signatures, on which anyone may send them. So a node that has itself seen a live
// certificate for them hands them back, and they are certified and delivered anew. Nobody hands back unverified mail,
// which a forger may have planted.

// orphanAfter returns the orphan that has a stream's next messages beyond a number, if any. An outbox's follow an inbox's.
func (in *Inbox) orphanAfter(name mail.Stream, number uint64) *stream.Record {
	if inbox := in.Repair.Orphans.OfStream(mail.Inbox, name); inbox.Head.Number > number {
		return inbox
	}
	return in.Repair.Orphans.OfStream(mail.Outbox, name)
}

// nextOrphans returns the next few messages that the node has set aside, if they follow what a quorum's answers say that
// the source holds.
func (in *Inbox) nextOrphans(m *peer.Disowned, all *denials, roster quorum.Roster) []mail.Message {
	held := all.held[roster.Witnesses()-1]
	orphan := in.orphanAfter(m.Stream, held.Number)
	if max(all.forked, all.closed) >= roster.Witnesses() || held.Number >= min(orphan.Head.Number, m.Position.Number) {
		return nil
	}
	if orphan.Box == mail.Outbox && held.Number < orphan.Released.Number {
		held = orphan.Released // the source meets a gap, and asks the destination for that receipt
	}
	if !in.Ledger.Records.Passes(orphan, held) {
		return nil
	}
	orphan.Released = held
	run, _ := in.Ledger.Bodies.Earliest(orphan, delivery.PieceBytes)
	return run[:min(len(run), peer.MaxResent)]
}

// handBack gives those to one of the source's members. The question may then be asked again at once, for the rest.
func (in *Inbox) handBack(m *peer.Disowned, run []mail.Message) {
	members, _ := in.Trust.Members(m.Stream.Owner(mail.Outbox))
	if member, ok := in.Env.Pick(members); ok {
		in.Env.Send(member, &peer.Resend{Messages: run})
	}
	delete(in.reclaims, reclaim{m.Stream, m.Position})
	in.Repair.Orphans.Returned(m.Stream, run[0].After.Number)
}
