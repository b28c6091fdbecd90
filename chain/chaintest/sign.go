package chaintest

import (
	"crypto/sha256"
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
		cert.Signatures = append(cert.Signatures, b.Network.Sign(b.Secret(member), digest))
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

// CertifyPlainly is CertifySummed under the plain sum, even if a founder signs.
func (b *Builder) CertifyPlainly(roster quorum.Roster, signers int, digest quorum.Hash) quorum.Certificate {
	return quorum.Domain{Scheme: b.Network.Scheme}.Summed().CertifyFor(b.secretsOf(roster[:signers]), digest)
}

func (b *Builder) secretsOf(members quorum.Roster) []*quorum.Secret {
	secrets := make([]*quorum.Secret, len(members))
	for seat, member := range members {
		secrets[seat] = b.Secret(member)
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
	if register := b.Network.Register(); register != key.Register && s.Kind != chain.Yield {
		s.Rebind = &register
	}
	if b.Rooted {
		s.Roots[0] = sha256.Sum256(append(s.Parent[:], 0))
	}
	if b.Table != nil {
		s.Roots[0] = b.plant()
	}
	if b.Rooted && s.Kind == chain.Split {
		s.Roots[1] = sha256.Sum256(append(s.Parent[:], 1))
	}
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

// Refounding returns a link that keeps a key's first so many members. The anchors certify it after any changes.
func (b *Builder) Refounding(key chain.Trusted, survivors int, changes ...func(*chain.Statement)) chain.Link {
	census := b.keep(&chain.Census{Members: b.Census(key).Members[:survivors]})
	s := chain.Statement{
		Parent: key.Ref.ID, Kind: chain.Refound, Birth: chain.Millis(b.Now), Roots: [2]quorum.Hash{key.Root},
		Children: []chain.Diff{chain.NewDiff(b.Network, key.Roster, census)}, Under: b.Network.LatestID(),
	}
	for _, change := range changes {
		change(&s)
	}
	interim := *key.Key // It is made by hand, since the statement may be one that Apply refuses.
	interim.Generation, interim.Refounded = key.Generation+1, s.Birth
	interim.Origins = []quorum.Hash{s.Digest(b.Network)}
	interim.Roster, interim.Census = slices.Concat(census.Roster(), s.Children[0].Added), s.Children[0].Census
	return chain.Link{Statement: s, Certificate: b.Checkpoint(interim.Ref(b.Network)).Certificate}
}

// Refound founds a section again from its first so many members, and returns the interim key.
func (b *Builder) Refound(key chain.Trusted, survivors int) chain.Trusted {
	link := b.Refounding(key, survivors)
	b.parents[key.Ref.ID], b.Links = key.Key, append(b.Links, link)
	return b.crown(key.Prefix, must(link.Apply(b.Network, key.Key))...)[0]
}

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

// Ask binds a section to merge with its sibling.
func (b *Builder) Ask(key chain.Trusted) chain.Trusted {
	return b.succeed(key, chain.Ask, b.Census(key))[0]
}

// Accept binds a section to take its sibling in.
func (b *Builder) Accept(key chain.Trusted) chain.Trusted {
	return b.succeed(key, chain.Accept, b.Census(key))[0]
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

// Merge joins two siblings, the one ending in 0 first. They first make whichever
// pledges are lacking. The last two links are the yield and the absorption.
func (b *Builder) Merge(zero, one chain.Trusted) chain.Trusted {
	sides, absorber := [2]chain.Trusted{zero, one}, 0
	if one.Absorbs || (zero.Asking() && !one.Pledged()) {
		absorber = 1
	}
	yielder := 1 - absorber
	if !sides[yielder].Pledged() {
		sides[yielder] = b.Ask(sides[yielder])
	}
	if !sides[absorber].Absorbs {
		sides[absorber] = b.Accept(sides[absorber])
	}
	var halves [2]*chain.Statement
	pledges := [2]quorum.Hash{sides[0].Pledge, sides[1].Pledge}
	halves[yielder] = b.record(sides[yielder], chain.Statement{Kind: chain.Yield, Half: &chain.Half{Pledges: pledges}})
	kept := b.Census(sides[absorber])
	census := b.keep(&chain.Census{Members: kept.Members, Reserves: slices.Concat(kept.Reserves, b.Census(sides[yielder]).Nodes())})
	halves[absorber] = b.record(sides[absorber], chain.Statement{
		Kind: chain.Absorb, Children: []chain.Diff{chain.NewDiff(b.Network, sides[absorber].Roster, census)},
		Half: &chain.Half{Pledges: pledges, Yield: halves[yielder].Digest(b.Network)},
	})
	key := must(chain.Merged(b.Network, [2]*chain.Key{sides[0].Key, sides[1].Key}, halves))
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

// SecondTrail is Trail by the other way, which a verifier needs too if its key of the target has expired.
func (b *Builder) SecondTrail(from address.Address, target chain.Ref) []chain.Vouch {
	if b.Head(from).Prefix.Overlaps(target.Prefix) {
		return nil
	}
	way := b.SecondWay(from, target.Prefix)
	trail := []chain.Vouch{b.Vouch(way[0], target)}
	for i, by := range way[1:] {
		trail = append(trail, b.Vouch(by, way[i].Ref))
	}
	return trail
}

// SecondWay returns the signers of that trail.
func (b *Builder) SecondWay(from address.Address, target address.Prefix) []chain.Trusted {
	via, way := chain.SecondWay(from, target), []chain.Trusted{b.Head(from)}
	for to := via.Prefix(address.MaxLen); !way[0].Prefix.Contains(via); {
		next := way[0]
		for _, h := range b.heads {
			if h.Prefix.Neighbours(way[0].Prefix) && h.Prefix.Distance(to) < next.Prefix.Distance(to) {
				next = h
			}
		}
		way = slices.Insert(way, 0, next)
	}
	return way
}

// Checkpoint has just enough anchors of the latest revision sign for a key.
func (b *Builder) Checkpoint(key chain.Ref) *chain.Checkpoint {
	terms, digest := b.Network.Latest(), chain.CheckpointDigest(b.Network, key)
	return &chain.Checkpoint{For: key, Under: b.Network.LatestID(), Certificate: b.Certify(terms.Signers(), terms.Threshold, digest)}
}
