package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// foundersSum returns an unstamped receipt as the founders made one before wire format 3.
func (w *world) foundersSum() *client.Dossier {
	key, position := w.chain.Genesis(), mail.Position{Number: 1}
	a := w.attest(key, seats, mail.Claim{Box: mail.Inbox, Position: position})
	a.Certificate = w.chain.CertifyPlainly(key.Roster, seats, a.Digest(w.chain.Network))
	receipt := &mail.Receipt{Message: position, Attestation: a}
	return &client.Dossier{Network: w.chain.Network.ID, Receipt: receipt, Key: key.Key}
}

// No node of this world forwards a call, so no founder can be reached.
func TestAFoundersSumIsStampedThoughItsFoundersAreAway(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.foundersSum()
		c := w.connected(client.Config{Secret: alice()})
		if err := c.Stamp(w.Context(), d); !errors.Is(err, client.ErrUnprovenFounders) || d.Stamp == nil {
			w.Errorf("it has the stamp %v, and the verdict %v", d.Stamp, err)
		}
		if _, err := d.Verify(w.chain.Network); !errors.Is(err, client.ErrUnprovenFounders) {
			w.Errorf("with a new stamp and no proofs its verdict is %v", err)
		}
	})
}

func TestFoundersAreAskedForAReceiptThatHasExpired(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.foundersSum()
		time.Sleep(w.chain.Network.Params.Lifetime)
		w.grow(func(b *chaintest.Builder) { b.RenewAll() })
		err := w.connected(client.Config{Secret: alice()}).Stamp(w.Context(), d)
		if !errors.Is(err, client.ErrTooLate) || !errors.Is(err, client.ErrUnprovenFounders) {
			w.Errorf("want word that it is too late, and that no founder has answered: %v", err)
		}
	})
}
