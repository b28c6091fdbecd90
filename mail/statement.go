package mail

import (
	"crypto/sha256"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Subscription names one reading at one member.
type Subscription struct {
	Recipient address.Address
	Device    Device
	// Nonce is the hash of the pass's signature. Nobody but the reader knew it before the reading began.
	Nonce quorum.Hash
}

// NewSubscription returns the name of the reading that a pass has opened.
func NewSubscription(pass *Pass, device Device) Subscription {
	return Subscription{Recipient: pass.Mailbox(), Device: device, Nonce: sha256.Sum256(pass.Signature[:])}
}

// Code implements the canonical encoding.
func (s *Subscription) Code(c *wire.Coder) {
	s.Recipient.Code(c)
	s.Device.Code(c)
	s.Nonce.Code(c)
}

// Leaf is what a Statement's tree holds for s.
func (s *Subscription) Leaf(n *chain.Network, empty bool) quorum.Hash {
	return n.Digest("subscription", s, wire.Func(func(c *wire.Coder) { c.Bool(&empty) }))
}

// Statement is one member's word to a reader that is subscribed at another. One signature serves all of those readers.
type Statement struct {
	Member    quorum.PublicKey
	Time      time.Time // by the member's clock
	Serving   chain.Ref // the key under which the member was serving, or zero during a handover
	Signature quorum.Signature
	Empty     bool       // the member had no mail that it would serve to this reader
	Path      chain.Path // from the reader's leaf to the root that is signed
}

// Code implements the canonical encoding.
func (s *Statement) Code(c *wire.Coder) {
	s.Member.Code(c)
	c.Time(&s.Time)
	s.Serving.Code(c)
	s.Signature.Code(c)
	c.Bool(&s.Empty)
	s.Path.Code(c)
}

// Digest is what the member signs for the root of a tree.
func (s *Statement) Digest(n *chain.Network, root quorum.Hash) quorum.Hash {
	return n.Digest("statement", &root, wire.Func(func(c *wire.Coder) { c.Time(&s.Time) }), &s.Serving)
}

// Covers reports whether s is signed for a subscription. Its signer need not be a member.
func (s *Statement) Covers(n *chain.Network, subscription *Subscription) bool {
	return n.Signed(s.Member, s.Digest(n, s.Path.Root(n, subscription.Leaf(n, s.Empty))), s.Signature)
}
