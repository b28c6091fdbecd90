package round

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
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
	e := r.ledger.Get(item.Box, item.Stream)
	if item.Box == mail.Outbox {
		number, released := item.Position.Released()
		sure := e.Doubt == stream.Sure && !e.Unverified // or the receipt may be forged
		return o, !released || !sure || e.Released.Number < number
	}
	if !item.FromFarEnd() || !r.bearsOutLoss(key, e, item) {
		return o, true
	}
	verdict := r.atlas.Attested(item.Attestation)
	if atlas.Missing(verdict) {
		o.Ground = peer.Unproved
	}
	return o, verdict != nil
}

// bearsOutLoss reports whether an inbox may be given up, if the source's word in an item is genuine.
func (r *Rounds) bearsOutLoss(key chain.Trusted, inbox *stream.Entry, item *peer.Item) bool {
	first, word := inbox.Head.Number+1, item.Attestation.Position
	if word == item.Position {
		return true // it has been, and the source needs the claim again under a live key
	}
	mayReturn := r.env.Now.Before(key.HandInEnds(r.env.Net))
	return item.Position == mail.LostPosition(first) && word == mail.ReleasedPosition(first) && !mayReturn
}

// lossItem is itemFor for such a claim.
func (r *Rounds) lossItem(request *Request) (item peer.Item, err error) {
	item.Box, item.Stream, item.Position = request.Box, request.Stream, request.Position
	item.Attestation = request.Evidence
	if _, objects := r.considerLoss(r.atlas.Own().Trusted, &item); objects {
		return item, mail.ErrUnavailable
	}
	return item, nil
}
