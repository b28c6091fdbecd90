package mail

import (
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// RemovalType is the media type of a letter that takes copies off a dead list. Its content is their IDs.
const RemovalType = "application/vnd.lanternet.removal"

// MaxAttempts is as far as an Origin counts.
const MaxAttempts = math.MaxInt32

// Origin says of which job a letter is a copy. An identity sends a copy to its dead list when the job dies, and to
// itself when the job is retried. The rest of the envelope is the job's.
type Origin struct {
	From quorum.PublicKey
	ID   quorum.Hash
	// Deaths counts the times that the job has died, and is at least 1. The next three tell of the latest.
	Deaths   int
	Died     time.Time
	Attempts int
	Reason   string
	// Bare says that the job had no envelope, and Clear that it was not encrypted.
	Bare  bool
	Clear bool
}

// Code implements the canonical encoding.
func (o *Origin) Code(c *wire.Coder) {
	c.Fixed(o.From[:])
	c.Fixed(o.ID[:])
	wire.Small(c, &o.Deaths, MaxAttempts)
	c.Time(&o.Died)
	wire.Small(c, &o.Attempts, MaxAttempts)
	c.String(&o.Reason, maxEnvelopeText)
	c.Bool(&o.Bare)
	c.Bool(&o.Clear)
	c.Require(o.isSound(), "an origin has no death, or its reason is not UTF-8")
}

func (o *Origin) isSound() bool {
	counted := o.Deaths >= 1 && o.Attempts >= 0 && max(o.Deaths, o.Attempts) <= MaxAttempts
	return counted && o.Reason == ShortReason(o.Reason)
}

// ShortReason returns as much of a text as an Origin holds.
func ShortReason(text string) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	for text = text[:min(len(text), maxEnvelopeText)]; !utf8.ValidString(text); {
		text = text[:len(text)-1]
	}
	return text
}

// DeadListSecret returns the key of the identity whose mailbox holds another's dead jobs.
func DeadListSecret(owner *quorum.Secret) *quorum.Secret {
	seed := owner.Seed()
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte("lanternet/1/dead-list"))
	return quorum.NewSecret([32]byte(mac.Sum(nil)))
}
