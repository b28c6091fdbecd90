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
func (a *Atlas) Stranded(expired *mail.Attestation) error {
	last := a.Head(expired.Stream.Owner(mail.Outbox))
	if expired.Box != mail.Outbox || !expired.Stream.Adjoins(a.own.Prefix) || a.Live(last.Key) {
		return errNotStranded
	}
	key, ok := a.lateKey(last, expired.Key)
	if !ok || expired.Provisional {
		return errNotStranded
	}
	return a.doubtful(key, expired)
}

// lateKey returns a key under which a stopped section may have left its certificates, given the last that counted here.
//
// A quorum may be lost before it has renewed them, so that is any earlier key that was live at the last one's birth.
// The section may also have gone on while it was cut off, so it is any key to which links lead from the last one.
// A neighbour holds those as candidates, since it polls the survivors. They come to count for nothing else.
func (a *Atlas) lateKey(last chain.Trusted, ref chain.Ref) (chain.Trusted, bool) {
	if key, accepted := a.Lookup(ref.ID); accepted {
		return key, key.Ref == ref && last.Birth.Before(key.Expiry(a.env.Net)) || a.isParent(ref, last)
	}
	key, held := a.Unproved(func(key chain.Trusted) bool { return key.Ref == ref })
	fromLast := func(link chain.Link) bool { return link.Parent == last.Ref.ID }
	return key, held && !a.Live(key.Key) && slices.ContainsFunc(a.Branch(ref), fromLast)
}

func (a *Atlas) isParent(ref chain.Ref, child chain.Trusted) bool {
	parents, _ := a.Parents(child.Key)
	return slices.ContainsFunc(parents, func(parent chain.Trusted) bool { return parent.Ref == ref })
}

// displaces reports whether an attestation is a neighbour's, for a source that is known here to have a live key.
func (a *Atlas) displaces(attestation *mail.Attestation) bool {
	return attestation.ByNeighbour() && a.Live(a.Head(attestation.Stream.Owner(mail.Outbox)).Key)
}
