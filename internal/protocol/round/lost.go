package round

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// considerLoss is consider for the two claims of inbox/lost.go, which store nothing.
//
// A voter sees the source's word before it looks at its inbox, so the receipt is older than its vote. Unless their
// disks have gone back, an honest signer of that receipt is in every quorum, and objects.
func (r *Rounds) considerLoss(key chain.Trusted, item *peer.Item) (o peer.Objection, objects bool) {
	o.Ground = peer.Unfit
	if item.Kept || item.Provisional || !key.Prefix.Contains(item.Stream.Owner(item.Box)) {
		return o, true
	}
	if item.Box == mail.Outbox {
		number, released := item.Position.Released()
		known := number <= r.ledger.Get(item.Box, item.Stream).Receipted()
		return o, !released || !known && !r.witnessed(key, item)
	}
	if !item.Full || !item.FromFarEnd() || !r.bearsOutLoss(key, item) {
		return o, true
	}
	verdict := r.atlas.Attested(item.Attestation)
	if atlas.Missing(verdict) {
		o.Ground = peer.Unproved
	}
	return o, verdict != nil
}

// witnessed reports whether an item shows that over a third of the section have signed its claim. One of those is
// honest.
func (r *Rounds) witnessed(key chain.Trusted, item *peer.Item) bool {
	word := item.Certificate
	if word == nil || word.Claim != item.Claim() {
		return false
	}
	err := word.CheckWitnessed(r.env.Net, key)
	if err != nil {
		r.env.Reject("proposal", err)
	}
	return err == nil
}

// bearsOutLoss reports whether an inbox has lost its last mail, if the source's word in an item is genuine.
func (r *Rounds) bearsOutLoss(key chain.Trusted, item *peer.Item) bool {
	inbox := r.ledger.Sequels.Furthest(item.Stream)
	first, word := inbox.Stream.Base.Number+inbox.Head.Number+1, item.Attestation.Position
	if word == item.Position {
		return true // the outbox has stored the claim as its release, and needs it again under a live key
	}
	mayReturn := r.env.Now.Before(key.HandInEnds(r.env.Net))
	return item.Position == mail.LostPosition(first) && word == mail.ReleasedPosition(first) && !mayReturn
}

// lossItem is itemFor for such a claim.
func (r *Rounds) lossItem(request *Request) (item peer.Item, err error) {
	item.Box, item.Stream, item.Position = request.Box, request.Stream, request.Position
	if request.Box == mail.Inbox {
		item.Attestation, item.Full = request.Evidence, true
	} else {
		item.Certificate = request.Evidence
	}
	if _, objects := r.considerLoss(r.atlas.Own().Trusted, &item); objects {
		return item, mail.ErrUnavailable
	}
	return item, nil
}
