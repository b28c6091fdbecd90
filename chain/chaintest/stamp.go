package chaintest

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Stamp has just enough anchors of the latest revision stamp a digest with Now, and say that they have logged it.
func (b *Builder) Stamp(digest quorum.Hash) (s chain.LoggedStamp) {
	n := b.Network
	signers := n.Latest().Signers()[:n.Latest().Threshold]
	for _, key := range signers {
		s.Cosignatures = append(s.Cosignatures, chain.NewCosignature(n, b.Secret(key), digest, b.Now))
	}
	logged := chain.LoggedDigest(n, s.ID(n, digest))
	for _, key := range signers {
		s.Logged = append(s.Logged, chain.Endorsement{Key: key, Signature: n.Sign(b.Secret(key), logged)})
	}
	return s
}

// Sealing is a change of terms that seals a log with one stamp, whose seal is then the empty path.
func Sealing(id quorum.Hash) func(*chain.Terms) {
	return func(t *chain.Terms) { t.Logs = []chain.LogHead{{Size: 1, Root: id}} }
}
