package chaintest

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Certify has the first signers of a roster sign a digest.
func (b *Builder) Certify(roster quorum.Roster, signers int, digest quorum.Hash) quorum.Certificate {
	var cert quorum.Certificate
	for seat, member := range roster[:signers] {
		cert.Signers = cert.Signers.With(seat)
		cert.Signatures = append(cert.Signatures, b.Network.Sign(b.secrets[member], digest))
	}
	return cert
}

// CertifyJointly is Certify with one signature for all the signers.
func (b *Builder) CertifyJointly(roster quorum.Roster, signers int, digest quorum.Hash) quorum.Certificate {
	return b.Network.StateKey(roster, b.Network.CertifyFor(b.secretsOf(roster[:signers]), digest))
}

// CertifySummed is CertifyJointly for a vouch or an attestation.
func (b *Builder) CertifySummed(roster quorum.Roster, signers int, digest quorum.Hash) quorum.Certificate {
	return b.Network.Summed().CertifyFor(b.secretsOf(roster[:signers]), digest)
}

func (b *Builder) secretsOf(members quorum.Roster) []*quorum.Secret {
	secrets := make([]*quorum.Secret, len(members))
	for seat, member := range members {
		secrets[seat] = b.secrets[member]
	}
	return secrets
}

// Sign has a quorum of key certify any statement, and does not record it.
func (b *Builder) Sign(key chain.Trusted, s chain.Statement) chain.Link {
	return chain.Link{Statement: s, Certificate: b.Certify(key.Roster, key.Roster.Quorum(), s.Digest(b.Network))}
}

// record signs a statement and adds it to Links.
func (b *Builder) record(key chain.Trusted, s chain.Statement) *chain.Statement {
	s.Parent, s.Birth = key.Ref.ID, chain.Millis(b.Now)
	b.parents[key.Ref.ID] = key.Key
	b.Links = append(b.Links, b.Sign(key, s))
	return &s
}

func (b *Builder) succeed(key chain.Trusted, kind chain.Kind, next ...*chain.Census) []chain.Trusted {
	s := chain.Statement{Kind: kind}
	for _, census := range next {
		s.Children = append(s.Children, chain.NewDiff(b.Network, key.Roster, b.keep(census)))
	}
	return b.crown(key.Prefix, must(b.record(key, s).Apply(b.Network, key.Key))...)
}

// crown replaces the heads under a prefix.
func (b *Builder) crown(prefix address.Prefix, keys ...*chain.Key) []chain.Trusted {
	var heads []chain.Trusted
	for _, key := range keys {
		heads = append(heads, b.named(key))
	}
	b.heads = slices.DeleteFunc(b.heads, func(h chain.Trusted) bool { return h.Prefix.Overlaps(prefix) })
	at, _ := slices.BinarySearchFunc(b.heads, prefix, func(h chain.Trusted, p address.Prefix) int { return h.Prefix.Compare(p) })
	b.heads = slices.Insert(b.heads, at, heads...)
	return heads
}

// Last returns the newest link.
func (b *Builder) Last() chain.Link { return b.Links[len(b.Links)-1] }

// Renew gives a section a new key with the same members.
func (b *Builder) Renew(key chain.Trusted) chain.Trusted { return b.succeed(key, chain.Renew)[0] }

// RenewAll renews every section.
func (b *Builder) RenewAll() {
	for _, key := range b.Heads() {
		b.Renew(key)
	}
}

// Change replaces a section's oldest member.
func (b *Builder) Change(key chain.Trusted) chain.Trusted { return b.Replace(key, 0) }

// Replace replaces the member in a seat.
func (b *Builder) Replace(key chain.Trusted, seat int) chain.Trusted {
	stay := slices.Delete(slices.Clone(b.Census(key).Members), seat, seat+1)
	return b.succeed(key, chain.Change, b.fill(key.Prefix, stay))[0]
}

// Commit binds a section to merge with its sibling.
func (b *Builder) Commit(key chain.Trusted) chain.Trusted {
	return b.succeed(key, chain.Commit, b.Census(key))[0]
}

// Split divides a section, and fills both halves with new members.
func (b *Builder) Split(key chain.Trusted) (zero, one chain.Trusted) {
	var halves []*chain.Census
	for side := range 2 {
		prefix := key.Prefix.Child(side)
		stay := slices.DeleteFunc(slices.Clone(b.Census(key).Members), func(n chain.Node) bool { return !prefix.Contains(n.Address) })
		halves = append(halves, b.fill(prefix, stay))
	}
	children := b.succeed(key, chain.Split, halves...)
	return children[0], children[1]
}

// SplitTo splits every section until its prefix has depth bits.
func (b *Builder) SplitTo(depth int) {
	for range depth {
		for _, key := range b.Heads() {
			if key.Prefix.Len() < depth {
				b.Split(key)
			}
		}
	}
}

// Merge joins two siblings, the one ending in 0 first. Those that have not
// committed do so first. The last two links are the halves.
func (b *Builder) Merge(zero, one chain.Trusted) chain.Trusted {
	sides := [2]chain.Trusted{zero, one}
	for i, side := range sides {
		if !side.Pledged() {
			sides[i] = b.Commit(side)
		}
	}
	var halves [2]*chain.Statement
	for i, side := range sides {
		members := b.Census(side).Members
		ready := (min(len(members), b.seats) + 1) / 2
		half := &chain.Half{Pledges: [2]quorum.Hash{sides[0].Pledge, sides[1].Pledge}, Ready: members[:ready], Others: members[ready:]}
		halves[i] = b.record(side, chain.Statement{Kind: chain.Merge, Half: half})
	}
	key, census, err := chain.Merged(b.Network, [2]*chain.Key{sides[0].Key, sides[1].Key}, halves)
	b.keep(must(census, err))
	return b.crown(key.Prefix, key)[0]
}

// Vouch has a quorum of one key vouch for another, neighbour or not.
func (b *Builder) Vouch(by chain.Trusted, key chain.Ref) chain.Vouch {
	digest := chain.VouchDigest(b.Network, by.Ref.ID, key)
	return chain.Vouch{By: *by.Key, For: key, Certificate: b.Certify(by.Roster, by.Roster.Quorum(), digest)}
}

// Trail returns the current sections' vouches for target, ending with that of
// the section that holds from. It is empty if that section is the target.
func (b *Builder) Trail(from address.Address, target chain.Ref) []chain.Vouch {
	var trail []chain.Vouch
	for at := b.Head(from); !at.Prefix.Overlaps(target.Prefix); {
		if at.Prefix.Neighbours(target.Prefix) {
			trail = append(trail, b.Vouch(at, target))
			break
		}
		next := at
		for _, h := range b.heads {
			if h.Prefix.Neighbours(at.Prefix) && h.Prefix.Distance(target.Prefix) < next.Prefix.Distance(target.Prefix) {
				next = h
			}
		}
		trail, at = append(trail, b.Vouch(at, next.Ref)), next
	}
	slices.Reverse(trail)
	return trail
}

// Checkpoint has just enough anchors sign for a key.
func (b *Builder) Checkpoint(key chain.Ref) *chain.Checkpoint {
	digest := chain.CheckpointDigest(b.Network, key)
	return &chain.Checkpoint{For: key, Certificate: b.Certify(b.Network.AnchorRoster(), b.Network.Threshold, digest)}
}
