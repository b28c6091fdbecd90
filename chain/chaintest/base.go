package chaintest

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// plant makes the tree of a state that holds only Table, and clears that.
func (b *Builder) plant() quorum.Hash {
	var records []merkle.Record
	for _, key := range b.Table {
		records = append(records, merkle.Record{Key: chain.TablePlace(key.Prefix), Value: wire.Encode(new(key.Entry()))})
	}
	slices.SortFunc(records, func(x, y merkle.Record) int { return x.Key.Compare(y.Key) })
	b.Table = nil
	return must(b.trees.Update(quorum.Hash{}, records))
}

// Start returns a proof that starts at the anchors' checkpoint for a key.
func (b *Builder) Start(key chain.Trusted, links ...chain.Link) *chain.Proof {
	return &chain.Proof{Links: links, Checkpoint: b.Checkpoint(key.Ref), Bases: []chain.Base{{Key: *key.Key, Warrant: chain.ByAnchors}}}
}

// InRoot returns a base with the path to its prefix in the root of another key, which must have an entry there.
func (b *Builder) InRoot(under, key chain.Trusted) chain.Base {
	path := must(b.trees.Prove(under.Root, chain.TablePlace(key.Prefix)))
	return chain.Base{Key: *key.Key, Warrant: chain.ByRoot, Under: under.Ref.ID, Path: path}
}

// Certified returns a base with a table certificate by so many members of another key.
func (b *Builder) Certified(under chain.Trusted, signers int, key chain.Trusted) chain.Base {
	certificate := chain.TableCertificate{By: under.Ref.ID, Entries: []chain.TableEntry{key.Entry()}}
	certificate.Certificate = b.Certify(under.Roster, signers, certificate.Digest(b.Network))
	return chain.Base{Key: *key.Key, Warrant: chain.ByCertificate, Certificate: certificate}
}
