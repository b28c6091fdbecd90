package outbox

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// BoundRetained holds the copies of delivered mail to the room and the age that they may have now.
func (o *Outbox) BoundRetained() {
	o.Ledger.Retained.Bound(o.Env.Now, o.Atlas.Own().Prefix, o.Space.Retained(), o.RetainedFor())
}

// AskRetained gives a member of another section a page of the mail that has lately been delivered there.
func (o *Outbox) AskRetained(from quorum.PublicKey, m *peer.AskRetained) {
	o.Trust.Await(m.Key, o.Prover(m.Key, from), func() {
		key, err := o.Atlas.Key(o.Env.Now, m.Key)
		if err != nil || !key.Roster.Has(from) {
			return
		}
		answer := &peer.Retained{ID: m.ID}
		answer.Messages, answer.Next = o.Ledger.Retained.Page(key.Prefix, m.Before, delivery.PieceBytes)
		o.Env.Send(chain.Contact{Key: from}, answer)
	})
}
