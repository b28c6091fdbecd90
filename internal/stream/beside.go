package stream

import (
	"crypto/subtle"

	"github.com/lanternet/lanternet/mail"
)

// PastBeside returns the Past of a stream's sender and recipient, without that stream.
// So members agree on it whether or not the stream's own receipts have reached them yet.
func (l *Ledger) PastBeside(s *mail.Stream) Past {
	past := l.Past(s)
	if l.Get(mail.Outbox, *s).past() {
		hash := l.net.Digest("past", s)
		subtle.XORBytes(past.Sum[:], past.Sum[:], hash[:])
		past.Count--
	}
	return past
}
