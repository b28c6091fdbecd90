package mail

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ConfirmationType is the Envelope.Type of a letter whose content is a Confirmation.
const ConfirmationType = "application/vnd.lanternet.confirmation"

// Confirmation is a recipient's own word that it has had a letter, whole. Unlike an Ack, it is never signed for mail
// that is discarded.
type Confirmation struct {
	Letter    quorum.Hash // the hash of the position of its last message, which covers its sender and its content
	Recipient quorum.PublicKey
	Time      time.Time // on the recipient's clock
	Signature quorum.Signature
	Grant     Grant `json:",omitzero"` // if one of the recipient's devices has signed
}

func (f *Confirmation) signer() quorum.PublicKey {
	if f.Grant.IsZero() {
		return f.Recipient
	}
	return f.Grant.Terms().Device
}

// Code implements the canonical encoding.
func (f *Confirmation) Code(c *wire.Coder) {
	f.Letter.Code(c)
	signer := f.signer()
	if CodeSigner(c, &signer, &f.Grant); c.Reading() {
		f.Recipient = f.Grant.For(signer)
	}
	c.Time(&f.Time)
	f.Signature.Code(c)
}

// NewConfirmation signs a confirmation.
func NewConfirmation(n *chain.Network, recipient *quorum.Secret, letter quorum.Hash, now time.Time) *Confirmation {
	return Grant{}.Confirm(n, recipient, letter, now)
}

// Confirm signs a confirmation with the key that g covers.
func (g Grant) Confirm(n *chain.Network, signer *quorum.Secret, letter quorum.Hash, now time.Time) *Confirmation {
	f := &Confirmation{Letter: letter, Recipient: g.For(signer.Public()), Time: chain.Millis(now), Grant: g}
	f.Signature = n.Sign(signer, f.digest(n))
	return f
}

func (f *Confirmation) digest(n *chain.Network) quorum.Hash {
	return n.Digest("confirmation", &f.Letter, wire.Func(func(c *wire.Coder) { c.Time(&f.Time) }))
}

// Check verifies the signature.
func (f *Confirmation) Check(n *chain.Network) error {
	if f.Grant.For(f.signer()) != f.Recipient || !f.Grant.Signed(n, f.signer(), f.digest(n), f.Signature) {
		return ErrSignature
	}
	return nil
}
