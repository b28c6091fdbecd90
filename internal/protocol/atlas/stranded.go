package atlas

import (
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

var errNotStranded = fmt.Errorf("%w: the mail is not stranded in a neighbouring section", chain.ErrInvalid)

// Stranded returns nil if the node's section may certify some mail in place of its source. That is a neighbour whose
// last key has expired, so that it can certify nothing itself.
//
// The mail is believed on its sender's signature, which the inbox checks. The expired certificate adds no trust, and
// can only make this node refuse. Without it an old copy of a sender could have a rival of accepted mail delivered.
// It must be under the last key or the one before, since a quorum may be lost before it has renewed its certificates.
func (a *Atlas) Stranded(expired *mail.Attestation) error {
	last := a.Head(expired.Stream.Owner(mail.Outbox))
	if expired.Box != mail.Outbox || !expired.Stream.Adjoins(a.own.Prefix) || a.Live(last.Key) {
		return errNotStranded
	}
	keys, _ := a.Parents(last.Key)
	keys = append(keys, last)
	i := slices.IndexFunc(keys, func(key chain.Trusted) bool { return key.Ref == expired.Key })
	if i < 0 || expired.Provisional {
		return errNotStranded
	}
	return a.doubtful(keys[i], expired)
}

// displaces reports whether an attestation is a neighbour's, for a source that is known here to have a live key.
func (a *Atlas) displaces(attestation *mail.Attestation) bool {
	return attestation.ByNeighbour() && a.Live(a.Head(attestation.Stream.Owner(mail.Outbox)).Key)
}
