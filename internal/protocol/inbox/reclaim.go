package inbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mail that a root lacks may come back to its section after its certificate has expired. Nobody can believe that certificate, and the
// source has dropped the messages. But its outbox still has their hash, so it is asked to sign again, and the mail is then copied like any other.

type reclaim struct {
	stream   mail.Stream
	position mail.Position
}

// reclaimed is what has come of one.
type reclaimed struct {
	asked time.Time
	heard map[quorum.PublicKey]bool
	// denials has, for each key of the source, what its members hold instead.
	denials map[chain.Ref]*denials
	sequel  mail.Stream // on whose behalf it was asked for, if any
	closed  bool        // a quorum has answered, and the stream is closed, so no certificate will come
	timer   env.Timer
}

// reclaim asks one member of a stream's source for a certificate. The caller comes again if none does.
func (in *Inbox) reclaim(stream mail.Stream, position mail.Position) {
	switch r := in.reclaims.open(reclaim{stream, position}, in.Env); {
	case r == nil:
	case !in.certifiesItself(stream, position):
		in.AskAgain(stream.Owner(mail.Outbox), stream, position)
	case in.Serves(stream.Recipient) == nil:
		in.reclaimOwn(stream, position)
	}
}

// reclaimUnlessClosed is reclaim for a stream that is most likely closed. It first waits for the answers to a
// question, since a source takes far fewer requests for a certificate than questions.
func (in *Inbox) reclaimUnlessClosed(stream mail.Stream, position mail.Position) {
	r := in.reclaims.open(reclaim{stream, position}, in.Env)
	if r == nil {
		return
	}
	in.Env.Set(&r.timer, in.Env.Timeout(), func() {
		if !r.closed {
			in.AskAgain(stream.Owner(mail.Outbox), stream, position)
		}
	})
}

// certifiesItself reports whether a position is for the destination to certify, and not for the source.
func (in *Inbox) certifiesItself(stream mail.Stream, position mail.Position) bool {
	return position.Number > 0 && (stream.IsSequel() || in.Ledger.Sequels.Passed(stream, position))
}

// Recertified keeps a certificate that this node has asked for, where the next copy of that mail finds it.
func (in *Inbox) Recertified(from quorum.PublicKey, m *peer.Recertified) {
	a := &m.Attestation
	if !in.awaitsCertificate(a) {
		return
	}
	if !in.orphanAfter(a.Stream, 0).Empty() { // a node without a seat can have no key admitted
		in.Trust.Await(a.Key, in.Prover(a.Key, from), func() {
			if in.Atlas.Attested(a) == nil {
				in.Repair.Orphans.Settle(a.Stream, a.Position)
			}
		})
	}
	in.Trust.Admit(a.Key, in.Prover(a.Key, from), func() {
		if err := in.Atlas.Storable(a); err != nil {
			in.Env.Reject("certificate", err)
			return
		}
		if a.Position.Closing() {
			in.takeReleased(a)
			return
		}
		in.translate(a)
		in.Refill.certified(a)
		in.Repair.Orphans.Reclaimed(a)
		in.seekReceipt(a.Stream, a.Position)
	})
}

// seekReceipt asks a stream's destination for a receipt, if the node could then drop mail that it has set aside.
func (in *Inbox) seekReceipt(name mail.Stream, position mail.Position) {
	if in.Repair.Orphans.AwaitsReceipt(name) {
		in.AskAgain(name.Recipient, name, position)
	}
}

// Receipted takes the receipt for mail that this node had set aside when it left the recipient's section.
func (in *Inbox) Receipted(from quorum.PublicKey, receipt *mail.Attestation) {
	if !in.Repair.Orphans.AwaitsReceipt(receipt.Stream) {
		return
	}
	in.Trust.Await(receipt.Key, in.Prover(receipt.Key, from), func() {
		if in.Atlas.Attested(receipt) == nil {
			in.Repair.Orphans.Receipted(receipt)
		}
	})
}

// awaitsCertificate reports whether this node has asked for a certificate's position, or for a later one of its stream.
func (in *Inbox) awaitsCertificate(a *mail.Attestation) bool {
	for name := range in.reclaims {
		if name.stream == a.Stream && name.position.Number >= a.Position.Number {
			return true
		}
	}
	return false
}

// reclaims are the ones under way. The zero value is ready for use.
type reclaims map[reclaim]*reclaimed

// open returns nil if the reclaim is under way already, or there is no room for it.
func (all *reclaims) open(name reclaim, e *env.Env) *reclaimed {
	if len(*all) >= delivery.MaxReclaims {
		all.shedClosed(e)
	}
	if _, asked := (*all)[name]; asked || len(*all) >= delivery.MaxReclaims {
		return nil
	}
	if *all == nil {
		*all = reclaims{}
	}
	r := &reclaimed{asked: e.Now}
	(*all)[name] = r
	return r
}

// shedClosed makes room for the questions of a former member's next offer, which comes a tick after the last.
func (all *reclaims) shedClosed(e *env.Env) {
	maps.DeleteFunc(*all, func(_ reclaim, r *reclaimed) bool { return r.closed && e.Now.Sub(r.asked) >= term.Tick(e) })
}

func (all *reclaims) shedOld(now time.Time) {
	maps.DeleteFunc(*all, func(_ reclaim, r *reclaimed) bool { return now.Sub(r.asked) > delivery.ReclaimFor })
}
