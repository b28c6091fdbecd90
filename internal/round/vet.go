package round

import (
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Vet checks at once the signatures that a fellow member's frame is about to need: senders',
// and those of the far ends' attestations. Most of the work of a check is shared by all in a
// batch. It only saves later checks the trouble: if a signature is wrong, they find out which.
func (r *Rounds) Vet(from quorum.PublicKey, frame []peer.Message) {
	if len(frame) < 2 || !r.atlas.Own().Roster.Has(from) {
		return // a proposal by itself is vetted when its turn comes
	}
	var v vetting
	for _, m := range frame {
		switch m := m.(type) {
		case *peer.Propose:
			r.noteItems(&v, m.Items)
		case *peer.Release:
			r.noteEvidence(&v, &m.Update, m.Hint)
		}
	}
	r.vet(&v)
}

// vetting is what is to be checked together.
type vetting struct {
	updates      []*stream.Update
	attestations []*mail.Attestation
}

func (r *Rounds) noteItems(v *vetting, items []peer.Item) {
	for i := range items {
		v.updates = append(v.updates, &items[i].Update)
		r.noteEvidence(v, &items[i].Update, items[i].Hint)
	}
}

func (r *Rounds) noteEvidence(v *vetting, u *stream.Update, hint quorum.Hint) {
	r.atlas.TakeHint(u.Attestation, hint) // even if this one is no news, since it is given only once
	if u.FromFarEnd() && u.Attestation.Position.Number > r.ledger.Get(u.Box, u.Stream).Attested().Number {
		v.attestations = append(v.attestations, u.Attestation)
	}
}

func (r *Rounds) vet(v *vetting) {
	r.atlas.Vet(v.attestations, func(certificates []quorum.Signed) bool { return r.ledger.VetWith(certificates, v.updates...) })
}
