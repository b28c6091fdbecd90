package cost

import "github.com/lanternet/lanternet/quorum"

// Meter returns a scheme that works like another, which must be a
// quorum.Cosigner, and tells count of each signature that it makes or checks.
func Meter(scheme quorum.Scheme, count func(item Item, n int)) quorum.Scheme {
	m := meter{scheme, scheme.(quorum.Cosigner), count}
	if shortcuts, ok := scheme.(quorum.Shortcuts); ok {
		return shortcutMeter{m, shortcuts}
	}
	return m
}

type meter struct {
	quorum.Scheme
	quorum.Cosigner
	count func(Item, int)
}

func (m meter) Summed() quorum.Scheme { return Meter(m.Cosigner.Summed(), m.count) }

func (m meter) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	m.count(Sign, 1)
	return m.Scheme.Sign(secret, digest)
}

func (m meter) NewNonce(secret *quorum.Secret) (*quorum.Nonce, quorum.Commitment) {
	m.count(Sign, 1)
	return m.Cosigner.NewNonce(secret)
}

func (m meter) Share(secret *quorum.Secret, nonce *quorum.Nonce, session *quorum.Session) (quorum.Share, bool) {
	m.count(Sign, 1)
	return m.Cosigner.Share(secret, nonce, session)
}

func (m meter) Masks(secret *quorum.Secret, session *quorum.Session) []quorum.Mask {
	m.count(Sign, len(session.Signers)/2)
	return m.Cosigner.Masks(secret, session)
}

func (m meter) Combine(commitments []quorum.Commitment) (quorum.Commitment, bool) {
	m.count(ListCheck, len(commitments))
	return m.Cosigner.Combine(commitments)
}

func (m meter) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	if len(keys) == 1 {
		m.count(Check, 1)
	} else {
		m.count(ListCheck, len(keys))
	}
	return m.Scheme.Verify(digest, keys, signatures)
}

func (m meter) VerifyShare(session *quorum.Session, key quorum.PublicKey, commitment quorum.Commitment, share quorum.Share, masks []quorum.Mask) bool {
	m.count(Check, 1)
	return m.Cosigner.VerifyShare(session, key, commitment, share, masks)
}

func (m meter) VerifyJoint(digest quorum.Hash, keys []quorum.PublicKey, signature quorum.Signature) bool {
	m.count(Check, 1)
	return m.Cosigner.VerifyJoint(digest, keys, signature)
}

func (m meter) VerifyStated(all []quorum.Stated) bool {
	m.count(LinkBatch, 1)
	m.count(LinkCheck, len(all))
	return m.Cosigner.VerifyStated(all)
}

// VerifyAll counts a batch alike whether or not the scheme has batches.
func (m meter) VerifyAll(all []quorum.Signed) bool {
	for i := range all {
		if i > 0 && all[i].Key == all[i-1].Key {
			m.count(RunCheck, 1)
		} else {
			m.count(Check, 1)
		}
	}
	return quorum.Domain{Scheme: m.Scheme}.AllSigned(all)
}

type shortcutMeter struct {
	meter
	quorum.Shortcuts
}
