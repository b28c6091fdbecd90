package round

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Vet checks at once the signatures that a fellow member's frame is about to need: senders',
// and those of the far ends' attestations. Most of the work of a check is shared by all in a
// batch. It only saves later checks the trouble: if a signature is wrong, they find out which.
func (r *Rounds) Vet(from quorum.PublicKey, frame []peer.Message) {
	if len(frame) == 0 || !r.atlas.Own().Roster.Has(from) {
		return
	}
	if _, proposal := frame[0].(*peer.Propose); proposal && len(frame) == 1 {
		return // it is vetted when its turn comes
	}
	var v vetting
	r.vetted = r.vetted[:0]
	for _, m := range frame {
		switch m := m.(type) {
		case *peer.Propose:
			r.noteItems(&v, m.Items)
			if len(m.Proofs) == 0 {
				r.vetted = append(r.vetted, m.Round)
			}
		case *peer.Release:
			r.noteEvidence(&v, &m.Update, m.Hint)
			if len(m.Messages) == 0 && r.releases(&m.Update) {
				v.updates = append(v.updates, &m.Update)
			}
		}
	}
	r.vet(&v)
}

// vetProposal checks a proposal's signatures at once, unless Vet has just done so.
func (r *Rounds) vetProposal(m *peer.Propose) {
	if i := slices.Index(r.vetted, m.Round); i >= 0 {
		r.vetted = slices.Delete(r.vetted, i, i+1)
		return
	}
	var v vetting
	r.noteItems(&v, m.Items)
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

// releases reports whether an update's receipt or acknowledgement is news.
func (r *Rounds) releases(u *stream.Update) bool {
	released := r.ledger.Get(u.Box, u.Stream).Released.Number
	if u.Box == mail.Inbox {
		return u.Ack != nil && u.Ack.Position.Number > released
	}
	return u.FromFarEnd() && u.Attestation.Position.Number > released
}

func (r *Rounds) noteEvidence(v *vetting, u *stream.Update, hint quorum.Hint) {
	r.atlas.TakeHint(u.Attestation, hint) // even if this one is no news, since it is given only once
	if u.FromFarEnd() && u.Attestation.Position.Number > r.ledger.Get(u.Box, u.Stream).Attested().Number {
		v.attestations = append(v.attestations, u.Attestation)
	}
}

func (r *Rounds) vet(v *vetting) {
	r.atlas.Vet(v.attestations, func(certificates []quorum.Signed) bool {
		return r.ledger.Signatures.VetWith(certificates, v.updates...)
	})
}
