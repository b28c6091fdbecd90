package sim

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/mail"
)

// userReceipt is one that a session has had.
type userReceipt struct {
	dossier.Dossier
	letter *userLetter
	inUse  bool // by a task
}

func (sd *sessionSender) keepReceipt(q *queuedPart, r *clientcore.Delivered) {
	receipt := &mail.Receipt{Message: q.Position, Attestation: *r.Attestation}
	if receipt.Connects(sd.s.w.Network) != nil {
		sd.s.w.fail(Genuine, "%v has a receipt for something else", q.letter)
	}
	sd.receipts = append(sd.receipts, &userReceipt{letter: q.letter, Dossier: dossier.Dossier{Receipt: receipt, Key: r.Key}})
}

// someReceipts takes up to five for a task.
func (s *session) someReceipts() (taken []*userReceipt, batch *clientcore.Batch) {
	batch = new(clientcore.Batch)
	for _, r := range shuffled(s.device.dice, s.sender.receipts) {
		if !r.inUse && len(taken) < 5 {
			r.inUse, taken, batch.Dossiers = true, append(taken, r), append(batch.Dossiers, &r.Dossier)
		}
	}
	return taken, batch
}

// stamp has some receipts stamped, or first renewed, and checks each as a stranger would.
func (s *session) stamp(renews bool) {
	taken, batch := s.someReceipts()
	if len(taken) == 0 {
		return
	}
	healed := s.device.settling
	stamp := func() {
		s.step(clientcore.Stamp{Batch: batch, Task: s.newTask("stamp", func(err error) {
			for _, r := range taken {
				r.inUse = false
				s.checkStamp(r, healed, errors.Join(append(batch.Failures, err)...))
			}
		})})
	}
	switch {
	case renews:
		s.step(clientcore.Renew{Identity: &s.identity, Batch: batch, Task: s.succeeds("renew", stamp)})
	case taken[0].Stamp == nil && taken[0].letter.spared() && s.device.dice.chance(0.5):
		s.step(clientcore.Prove{Dossier: batch.Dossiers[0], Task: s.succeeds("prove a receipt", stamp)})
	default:
		stamp()
	}
}

// checkStamp also demands, of a network that has healed, a stamp for a receipt whose key lives.
func (s *session) checkStamp(r *userReceipt, healed bool, failure error) {
	w := s.w
	if r.Stamp == nil {
		if failure == nil || healed && !r.ExpiredAt(w.Network, w.Now()) {
			w.fail(Durable, "%v has no stamp: %v", r.letter, failure)
		}
		return
	}
	finding, err := r.Verify(w.Network)
	earliest, latest := w.epoch.Add(r.letter.written-w.Network.Params.Skew), w.Now().Add(time.Hour)
	if at := finding.Recorded; err != nil || at.Before(earliest) || at.After(latest) {
		w.fail(Genuine, "the stamped receipt of %v says %v: %v", r.letter, at, err)
	}
	w.note("stamped receipt")
}

// findReceipt fetches a receipt again, as a gateway does that has lost its state.
func (s *session) findReceipt() {
	if len(s.sender.receipts) == 0 {
		return
	}
	had, found := pick(s.device.dice, s.sender.receipts).Receipt, new(dossier.Dossier)
	t := s.newTask("find a receipt", func(err error) {
		if err != nil {
			return
		}
		s.w.note("receipt found again")
		if _, err := found.Verify(s.w.Network); err != nil || found.Receipt.Message.Number < had.Message.Number {
			s.w.fail(Genuine, "%s has found a false receipt: %v", s.device.name, err)
		}
	})
	s.step(clientcore.FindReceipt{
		Task: t, Identity: &s.identity, Stream: had.Attestation.Stream, Number: had.Message.Number, Found: found,
	})
}
