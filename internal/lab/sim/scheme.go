package sim

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// stamps is a signature scheme that costs nothing: a signature is the digest
// and the signer's key. It binds both as a real one does, and is unforgeable
// here because attackers, like everyone, sign only through the Scheme.
type stamps struct{}

func stamp(key quorum.PublicKey, digest quorum.Hash) (signature quorum.Signature) {
	copy(signature[:], digest[:])
	copy(signature[len(digest):], key[:])
	return signature
}

func (stamps) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	return stamp(secret.Public(), digest)
}

func (stamps) Verify(digest quorum.Hash, keys []quorum.PublicKey, signatures []quorum.Signature) bool {
	for i, key := range keys {
		if signatures[i] != stamp(key, digest) {
			return false
		}
	}
	return true
}

// A joint stamp is the sum, without carries, of a hash from each signer.

func (s stamps) Summed() quorum.Scheme { return s }

func (stamps) NewNonce(*quorum.Secret) (*quorum.Nonce, quorum.Commitment) {
	return new(quorum.Nonce), quorum.Commitment{}
}

func (stamps) Combine([]quorum.Commitment) (quorum.Commitment, bool) {
	return quorum.Commitment{}, true
}

// shareOf need only rule out accidents, and a real hash for each signer is slow.
func shareOf(key quorum.PublicKey, digest quorum.Hash) (share quorum.Share) {
	var hash uint64
	for i := 0; i < len(key); i += 8 {
		hash = fold(hash, binary.LittleEndian.Uint64(key[i:]), binary.LittleEndian.Uint64(digest[i:]))
	}
	for i := 0; i < len(share); i += 8 {
		hash = fold(hash, 1)
		binary.LittleEndian.PutUint64(share[i:], hash)
	}
	return share
}

func (stamps) Share(secret *quorum.Secret, _ *quorum.Nonce, session *quorum.Session) (quorum.Share, bool) {
	return shareOf(secret.Public(), session.Digest), true
}

func (stamps) Join(_ *quorum.Session, shares []quorum.Share) (signature quorum.Signature, ok bool) {
	for i := range shares {
		subtle.XORBytes(signature[:], signature[:], shares[i][:])
	}
	return signature, true
}

func (stamps) Pads(*quorum.Secret) *quorum.Pads { return nil }

func (stamps) Masks(_ *quorum.Secret, session *quorum.Session) []quorum.Mask {
	return make([]quorum.Mask, len(session.Signers))
}

func (stamps) VerifyShare(session *quorum.Session, key quorum.PublicKey, _ quorum.Commitment, share quorum.Share, _ []quorum.Mask) bool {
	return share == shareOf(key, session.Digest)
}

func (s stamps) SignForAll(secrets []*quorum.Secret, digest quorum.Hash) quorum.Signature {
	shares := make([]quorum.Share, len(secrets))
	for i, secret := range secrets {
		shares[i] = shareOf(secret.Public(), digest)
	}
	signature, _ := s.Join(nil, shares)
	return signature
}

func (stamps) VerifyJoint(digest quorum.Hash, keys []quorum.PublicKey, signature quorum.Signature) bool {
	for _, key := range keys {
		share := shareOf(key, digest)
		subtle.XORBytes(signature[:], signature[:], share[:])
	}
	return signature == quorum.Signature{}
}

func (stamps) JointKey(keys []quorum.PublicKey) (sum quorum.PublicKey, ok bool) {
	for i := range keys {
		subtle.XORBytes(sum[:], sum[:], keys[i][:])
	}
	return sum, true
}

func (s stamps) VerifyStated(all []quorum.Stated) bool {
	return !slices.ContainsFunc(all, func(one quorum.Stated) bool {
		key, _ := s.JointKey(one.Signers)
		return key != one.Key || !s.VerifyJoint(one.Digest, one.Signers, one.Signature)
	})
}
