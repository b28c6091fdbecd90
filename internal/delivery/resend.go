package delivery

import (
	"time"

	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Old disks can make a source forget mail that it has certified. It can then neither confirm nor deny that, and no inbox may believe the old
// certificate. But the messages still have their sender's signatures, on which anyone may send them. So a node that has itself seen a live
// certificate for them hands them back, and they are certified and delivered anew. Nobody hands back hearsay, which a forger may have planted.

// handBack gives one of a source's members the next few messages that the node has set aside, if they follow what the source holds.
func (d *Desk) handBack(stream mail.Stream, held mail.Position) {
	orphan := d.Repair.Orphan(stream)
	members, _ := d.Trust.Members(stream.Owner(mail.Outbox))
	if held.Number >= orphan.Head.Number || !d.Ledger.Passes(orphan, held) || len(members) == 0 {
		return
	}
	orphan.Released = held
	run, _ := d.Ledger.Earliest(orphan, pieceBytes)
	d.Env.Send(members[d.Env.Rand.IntN(len(members))].Contact, &peer.Resend{Messages: run[:min(len(run), peer.MaxResent)]})
}

// Resend takes such messages, under all the limits of a client's call. Nobody waits for the answers, so they go to this node itself.
func (d *Desk) Resend(from quorum.PublicKey, m *peer.Resend) {
	host := d.Env.Cause.Host
	payer := asker{host: host}
	if host.Local() { // it is a member or a neighbour
		payer.via = from
	}
	if d.hosts.resends.Wait(d.Env.Now, payer) > 0 {
		return
	}
	d.hosts.resends.Charge(d.Env.Now, payer, 1)
	d.Env.Cause.Wasted += time.Duration(len(m.Messages)) * quota.Signature
	s := &send{via: d.Env.Self.Key, host: host, address: host.Hash(), messages: m.Messages, count: len(m.Messages)}
	if d.consecutive(s.messages) == nil && d.authentic(s) == nil {
		d.receive(s)
	}
}
