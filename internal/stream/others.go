package stream

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// Share returns what a stream that has come so far adds to a sum of streams, which is their exclusive or.
// Only their sender could make two sums agree, to its own harm.
func Share(s *mail.Stream, number uint64) uint64 {
	if number == 0 || s.IsRule() {
		return 0
	}
	var name [16]byte
	binary.BigEndian.PutUint64(name[copy(name[:], s.Nonce[:]):], number)
	hash := sha256.Sum256(name[:])
	return binary.BigEndian.Uint64(hash[:])
}

// Others returns the mail.Claim.Others that this ledger bears out for an outbox.
func (l *Ledger) Others(e *Entry) uint64 {
	if e.Stream.IsRule() {
		return 0
	}
	if slices.ContainsFunc(l.Pending(&e.Stream), func(nonce [8]byte) bool { return nonce != e.Stream.Nonce }) {
		return mail.Unsettled
	}
	return l.Past(&e.Stream).Sum ^ e.share()
}
