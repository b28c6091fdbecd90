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
}

// Code implements the canonical encoding.
func (f *Confirmation) Code(c *wire.Coder) {
	f.Letter.Code(c)
	f.Recipient.Code(c)
	c.Time(&f.Time)
	f.Signature.Code(c)
}

// NewConfirmation signs a confirmation.
func NewConfirmation(n *chain.Network, recipient *quorum.Secret, letter quorum.Hash, now time.Time) *Confirmation {
	f := &Confirmation{Letter: letter, Recipient: recipient.Public(), Time: chain.Millis(now)}
	f.Signature = n.Sign(recipient, f.digest(n))
	return f
}

func (f *Confirmation) digest(n *chain.Network) quorum.Hash {
	return n.Digest("confirmation", &f.Letter, wire.Func(func(c *wire.Coder) { c.Time(&f.Time) }))
}

// Check verifies the signature.
func (f *Confirmation) Check(n *chain.Network) error {
	if !n.Signed(f.Recipient, f.digest(n), f.Signature) {
		return ErrSignature
	}
	return nil
}
