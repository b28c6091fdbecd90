package mail

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Rule is a recipient's word about one sender.
//
// It is the payload of a message that the recipient sends to itself, unencrypted, as the only one of a stream
// for which IsRule holds. So it is stored, receipted and handed over like any mail, and holds until it is acknowledged.
type Rule struct {
	// Block has the sender's mail refused before it is accepted. Without it, the sender has a share of room even in a crowded section.
	Block  bool
	Sender quorum.PublicKey
}

// Code implements the canonical encoding.
func (r *Rule) Code(c *wire.Coder) {
	c.Bool(&r.Block)
	r.Sender.Code(c)
}

// Payload returns that of the rule's message.
func (r Rule) Payload() []byte { return wire.Encode(&r) }

// ParseRule reads what Payload writes.
func ParseRule(payload []byte) (r Rule, ok bool) {
	ok = wire.Decode(payload, &r) == nil
	return r, ok
}

// RuleNonce starts the nonce of a rule's stream.
const RuleNonce = "rule"

// IsRule reports whether s is for a rule, and not for mail.
func (s *Stream) IsRule() bool {
	return string(s.Nonce[:len(RuleNonce)]) == RuleNonce && !s.Unlocks && s.Owner(Outbox) == s.Recipient
}
