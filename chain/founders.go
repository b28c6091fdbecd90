package chain

import (
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// A founder gets its seat from the network file, with no proof of possession, so its key may be made to cancel others.
// Signers that include a founder therefore use MuSig2 for everything.
//
// Programs before wire format 3 put founders' keys into plain sums too. Such a certificate is a founder's sum. Stores
// and receipt files still hold them, and one founder alone may have made any of them.

// weighsFounders is the first wire format that keeps founders out of plain sums.
const weighsFounders = 3

// Former returns the network in which a founder's sum verifies. It fails unless a certificate may be one.
func (n *Network) Former(roster quorum.Roster, cert *quorum.Certificate) (*Network, bool) {
	if n.First.LeastWire >= weighsFounders || !cert.Joint || n.Summed().SumsPlainly(roster.Members(cert.Signers)) {
		return nil, false
	}
	former := *n
	former.Unproven = nil
	return &former, true
}

// PossessionDigest returns what a founder signs to prove that it holds its key's secret.
func PossessionDigest(n *Network, key quorum.PublicKey) quorum.Hash {
	return n.Digest("possession", &key)
}

// UnprovenAmong returns the founders among some signers that have no good proof of possession in a list.
func (n *Network) UnprovenAmong(signers quorum.Roster, proofs []Endorsement) quorum.Roster {
	return slices.DeleteFunc(slices.Clone(signers), func(key quorum.PublicKey) bool {
		return !n.Unproven.Has(key) || slices.ContainsFunc(proofs, func(proof Endorsement) bool {
			return proof.Key == key && n.Possessed(key, PossessionDigest(n, key), proof.Signature)
		})
	})
}

// Former reports whether all of a stamp's signers ran a program that made founders' sums. No such stamp can be had
// once the anchors have upgraded.
func (s *Stamp) Former(n *Network, digest quorum.Hash) bool {
	root := s.Path.Root(n, digest)
	return !slices.ContainsFunc(s.Cosignatures, func(w Cosignature) bool { return !w.signed(n, formerCosigning, root) })
}
