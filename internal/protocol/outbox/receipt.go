package outbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Receipted takes the answer to a parcel's certificate.
func (o *Outbox) Receipted(from quorum.PublicKey, m *peer.Receipt) {
	p, ok := o.parcels[m.Token]
	receipt := &m.Attestation
	if !ok || receipt.Stream != p.errand.stream || !receipt.Key.Prefix.Contains(receipt.Stream.Recipient) {
		return
	}
	if o.spares(p.errand, receipt) {
		return
	}
	e, release := p.errand, releaseFor(receipt, nil)
	release.Top = o.topOf(e)
	if o.stranded() {
		e.stranding.receipted = o.Env.Now
	}
	if news := o.Atlas.Arrived(m.Links); news != nil {
		o.shareNews(e, news)
	}
	o.Trust.Admit(receipt.Key, o.Prover(receipt.Key, from), func() {
		if !o.alive(e) {
			return
		}
		// The others are told at once if each would offer it in its turn, or if they should refuse mail.
		urgent, needed := (e.kept || e.state == watched) && !o.Env.Loaded() || o.warns(receipt), o.earnings(p)
		sends, healthy, takenOver := slices.Clone(e.sends), e.state != overdue && !m.Busy, e.state == watched
		if len(m.Path) > 0 {
			m.Path[0].Took = o.Env.Now.Sub(e.since)
		}
		first := e.firstLeft()
		if !o.release(from, release, m.Path) {
			return
		}
		o.noteLane(from, p, first, m.Hot)
		o.Env.Cause.Useful = true
		if takenOver && needed > 0 {
			o.goOn(o.destination(e))
		}
		o.answered(o.destination(e), needed)
		o.breaker.heard(o.Env.Now, receipt.Key.Prefix, m.Busy && !receipt.Key.Prefix.Overlaps(o.Atlas.Own().Prefix))
		if release.Hint = o.Atlas.Hint(receipt); urgent {
			o.Env.SendAll(o.Atlas.Own().Members, release)
		} else {
			o.Env.Mention(o.Atlas.Own().Members, release)
		}
		for _, s := range sends {
			if s.state == ended && healthy { // or the destination may have been the cause
				o.blame(s)
			}
			if s.state == ended && !m.Busy {
				o.noteCarrier(s.leader, e, s.passed, false)
			}
		}
		if needed > 0 && !o.Env.Loaded() {
			o.Leaders.Recorded(from)
		}
		switch { // what could not go with it follows to the same node
		case !o.alive(e) || e.held == 0:
		case p.piece:
			o.offerPiece(e, from)
		case p.offer:
			o.offer(e, &chain.Contact{Key: from})
		}
	})
}

// shareNews gives the members new links of a destination, but for those that will have them with their sends. They ride ahead
// of whatever names the key next. With the receipt they would come after the section has been asked to certify it.
func (o *Outbox) shareNews(e *errand, news *chain.Proof) {
	awaits := func(node chain.Node) bool {
		return slices.ContainsFunc(e.sends, func(s *send) bool { return s.via == node.Key })
	}
	o.Env.Mention(slices.DeleteFunc(slices.Clone(o.Atlas.Own().Members), awaits), &peer.Release{Update: stream.Update{Stream: e.stream}, Proof: news})
}

func releaseFor(receipt *mail.Attestation, hint quorum.Hint) *peer.Release {
	return &peer.Release{Update: stream.Update{Stream: receipt.Stream, Evidence: stream.Evidence{Attestation: receipt}}, Hint: hint}
}

// Delivered takes the receipt for messages that were forwarded to a leader.
func (o *Outbox) Delivered(from quorum.PublicKey, m *peer.Delivered) {
	e, ok := o.errands[stream.SlotOf(mail.Outbox, m.Receipt.Stream)]
	if !ok || !o.Fellow(from) {
		return
	}
	o.Atlas.Learn(&m.Proof)
	o.Trust.Admit(m.Receipt.Key, from, func() {
		sends := slices.Clone(e.sends)
		release := releaseFor(&m.Receipt, m.Hint)
		release.Top = m.Top
		o.release(from, release, m.Path)
		for _, s := range sends {
			// A leader also passes on the receipts that others have fetched.
			if s.state == ended && s.leader == from && !s.overruled && o.Env.Now.Sub(s.passed) < o.Deferring(2*o.Env.Timeout()) {
				o.noteCarrier(from, e, s.passed, true)
			}
		}
	})
}

// Release takes a receipt from another member.
func (o *Outbox) Release(from quorum.PublicKey, m *peer.Release) {
	if m.Proof != nil && o.Fellow(from) {
		o.Atlas.Learn(m.Proof)
	}
	if m.FromFarEnd() {
		o.Trust.Admit(m.Attestation.Key, from, func() { o.released(from, m) })
	}
}

// released takes another member's receipt. So every voter sees whether what the leader proposes gets its receipts, though no client calls it.
func (o *Outbox) released(from quorum.PublicKey, m *peer.Release) {
	e, coordinator := o.errands[m.Slot()], o.Book.Payer(m.Slot()).Member
	if e == nil || !o.Fellow(from) {
		o.release(from, m, nil)
		return
	}
	since, destination := e.since, o.destination(e)
	if !o.release(from, m, nil) {
		return
	}
	if _, silent := o.retransmits.offered[destination]; silent {
		o.answered(destination, 1) // another member's probe has got through first
	}
	switch {
	case from == coordinator:
		o.noteCarrier(coordinator, e, since, true)
	// Its own release is unhurried, and another's may overtake that. But it would have come with any proposal since.
	case o.Leaders.WorkedSince(coordinator, since.Add(o.Env.Timeout())) && coordinator == o.Leaders.Leader().Key:
		o.noteCarrier(coordinator, e, since, false)
	}
}

// release acts on a receipt, and reports whether it was good and was news.
func (o *Outbox) release(from quorum.PublicKey, m *peer.Release, path []peer.Hop) bool {
	if !m.FromFarEnd() {
		return false
	}
	receipt, e := m.Attestation, o.errands[m.Slot()]
	entry := o.Ledger.Get(mail.Outbox, m.Stream)
	news := receipt.Position.Number > entry.Released.Number
	awaited := e != nil && (e.state != watched && e.held == 0 || slices.ContainsFunc(e.sends, func(s *send) bool { return s.last <= receipt.Position.Number }))
	if !news && !awaited && entry.Doubt == stream.Sure {
		return false
	}
	o.Atlas.TakeHint(receipt, m.Hint)
	if err := o.Atlas.Storable(receipt); err != nil {
		if o.Env.Reject("receipt", err); errors.Is(err, quorum.ErrCertificate) {
			o.Leaders.Forged(from)
		}
		return false
	}
	if e != nil {
		o.deliver(e, receipt, path)
	}
	_, _ = o.Ledger.Apply(&m.Update, receipt.Position) // with no messages there is nothing to refuse
	o.Repair.Confirm(receipt)
	if e != nil {
		o.retire(e)
	}
	return news || entry.Doubt != o.Ledger.Get(mail.Outbox, m.Stream).Doubt
}

// deliver answers the sends that a receipt covers. Each asker gets the proof that it lacks only once.
func (o *Outbox) deliver(e *errand, receipt *mail.Attestation, path []peer.Hop) {
	var hops []call.Hop
	for _, hop := range path {
		hops = append(hops, call.Hop(hop))
	}
	var told []quorum.PublicKey
	// The calls of one stream are one sender's, who holds a key if any of them says so.
	holds := slices.ContainsFunc(e.sends, func(s *send) bool { return !s.remote() && !atlas.Lacks(s.known, receipt.Key) })
	for _, s := range slices.Clone(e.sends) {
		if s.last > receipt.Position.Number {
			continue
		}
		delivered, answered := call.Delivered{Attestation: *receipt, Path: hops}, true
		if s.recount != nil {
			delivered.Recounted, answered = o.recount(s, receipt)
		}
		o.endTrial(s)
		switch {
		case !answered:
			o.Env.Refuse(s.id, errPassed)
		case !s.remote():
			if !holds && !s.proved && lacks(s.known, receipt.Key) {
				delivered.Proof, holds = o.proof(receipt, s.known), true
				for _, other := range e.sends {
					other.proved = other.proved || !delivered.Proof.Empty()
				}
			}
			o.Env.Counters.Delivered += uint64(s.count)
			o.Env.Charge(s.host, -s.refund)
			o.Env.Reply(s.id, delivered, true)
		case !slices.Contains(told, s.via):
			told = append(told, s.via)
			o.Env.Send(chain.Contact{Key: s.via}, &peer.Delivered{Top: o.topOf(e), Receipt: *receipt, Hint: o.Atlas.Hint(receipt), Proof: o.proofForMember(receipt, s), Path: path})
		}
		o.end(s)
	}
}

// Receipt tells a sender what has become of a message. It sets off no work, so a
// receipt is served as it is, even if only a resend could get one that still counts.
func (o *Outbox) Receipt(id call.ID, request call.Receipt) {
	if err := o.askedBySender(request.Stream, &request.Pass); err != nil {
		o.Env.Refuse(id, err)
		return
	}
	switch entry := o.Ledger.Get(mail.Outbox, request.Stream); {
	case request.Number > entry.Head.Number && !o.Paused():
		o.Env.Refuse(id, fmt.Errorf("%w: it has not heard of that message", mail.ErrGap))
	case entry.Attestation == nil || request.Number > entry.Attestation.Position.Number:
		o.Env.Refuse(id, mail.ErrPending)
	default:
		o.Env.Reply(id, call.Delivered{Attestation: *entry.Attestation, Proof: o.proof(entry.Attestation, request.Known)}, true)
	}
}

// askedBySender returns nil if a question about an outbox has come to the right place, with its sender's pass.
func (o *Outbox) askedBySender(name mail.Stream, pass *mail.Pass) error {
	if err := o.Serves(name.Owner(mail.Outbox)); err != nil {
		return err
	}
	if pass.Holder != name.Sender {
		return fmt.Errorf("%w: the pass is not the sender's", mail.ErrSignature)
	}
	return o.Passes.Show(pass)
}

// usable reports whether a receipt from before would still satisfy an asker.
func (o *Outbox) usable(receipt *mail.Attestation, known chain.Known) bool {
	newer := func(head chain.Ref) bool {
		return head.Prefix.Overlaps(receipt.Key.Prefix) && head.Generation > receipt.Key.Generation
	}
	return !slices.ContainsFunc(known.Heads, newer) && o.Atlas.Attested(receipt) == nil
}

func lacks(known chain.Known, key chain.Ref) bool {
	return len(known.Heads) > 0 && atlas.Lacks(known, key)
}

// proof returns what an asker lacks to check a receipt. A long chain is left
// for it to fetch once, rather than sent with every receipt.
func (o *Outbox) proof(receipt *mail.Attestation, known chain.Known) chain.Proof {
	head := o.Atlas.Head(receipt.Stream.Recipient).Ref
	if lacks(known, receipt.Key) && o.Atlas.Near(head, known, atlas.MaxPushed) {
		if proof, whole := o.Atlas.Proof(head, known); whole && len(proof.Links) <= atlas.MaxPushed {
			return proof
		}
	}
	return chain.Proof{}
}

// proofForMember is proof for a forwarded send. What its member knew is out of
// date once it has waited long, and a link must not be sent twice.
func (o *Outbox) proofForMember(receipt *mail.Attestation, s *send) chain.Proof {
	if o.Env.Now.Sub(s.since) >= 2*o.Env.Timeout() {
		return chain.Proof{}
	}
	return o.proof(receipt, s.known)
}
