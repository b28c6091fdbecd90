package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// A claim grants its key to one signed message, which only a lost disk may have had. The claim has that message's
// place and salt, and a repeated post has its content. So any copy can sign the same message again, as if it had been
// restored from a backup of that disk. A claim lacks the time that an envelope has, so this is only for plain messages.

// takeOver sends an attempt's message if its key is unknown, and updates the attempt. After a failure the key stays
// unknown.
func (g *Gateway) takeOver(ctx context.Context, a *attempt) {
	if a.err != nil || a.known.State != unknown || !a.matches(a.known) {
		return
	}
	claim, stage := g.inLog(a.posted.Key)
	if stage != claimed || a.posted.Envelope != nil || !g.isNext(&claim) {
		return
	}
	at := claim.Place
	original := client.Original{
		To: claim.To, Nonce: at.Stream, Salt: claim.Salt, ID: at.Position.Hash,
		After: mail.Position{Number: at.Position.Number - 1, Hash: at.After},
	}
	sending, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	delivery, err := original.Repeat(sending, g.client, a.posted.Content)
	if err != nil {
		g.log.Warn("a message that another copy had claimed has no receipt", "key", a.posted.Key, "reason", err)
		return
	}
	covered := coveredBy(&delivery, []entry{claim})
	a.err = g.awaitKeys(ctx, g.chores.add(func(c *chores) { c.receipts = append(c.receipts, covered...) }))
	if a.err == nil {
		a.known, a.err = g.current(a.posted.Key)
	}
}

// isNext reports whether a claim names its message, and no other claim's message can be due before that.
// A client begins a stream only once its earlier ones to that recipient have ended.
func (g *Gateway) isNext(claim *entry) bool {
	at := claim.Place
	if at == nil || at.isFile() {
		return false
	}
	return !slices.ContainsFunc(g.keyLog.keys.claimsUpTo(math.MaxUint64).Entries, func(other entry) bool {
		scope, key := splitScope(other.Key)
		if scope != g.scope || other.To != claim.To {
			return false
		}
		if other.Place != nil && other.Place.Stream == at.Stream {
			return !other.Place.isFile() && other.Place.Position.Number < at.Position.Number
		}
		_, own := g.salts.Load(key)
		return at.Position.Number == 1 && !own
	})
}
