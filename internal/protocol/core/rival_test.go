package core_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// falseLine makes a branch from the expired key of the first split, which outruns the real generations and then splits down to a prefix.
func (w *network) falseLine(target address.Prefix) (links []chain.Link, key *chain.Key) {
	for _, step := range w.genesis.Section(target.First()).Steps() {
		if step.Parent.Prefix.Len() == 1 {
			key = &step.Parent
		}
	}
	if key.Live(w.Network, w.now) {
		w.Fatal("the old key is live")
	}
	mallory := secret("mallory")
	secrets, mine := w.genesis.Secrets(key), chain.Diff{Added: quorum.Roster{mallory.Public()}}
	for i := 0; key.Prefix != target; i++ {
		s, side := chain.Statement{Parent: key.ID(w.Network), Kind: chain.Change, Birth: chain.Millis(w.now), Children: []chain.Diff{mine}}, 0
		if i > 30 {
			s.Kind, s.Children, side = chain.Split, []chain.Diff{mine, mine}, target.Bit(key.Prefix.Len())
		}
		links = append(links, chain.Link{Statement: s, Certificate: w.certify(secrets, s.Digest(w.Network))})
		next, _ := s.Apply(w.Network, key)
		key, secrets = next[side], []*quorum.Secret{mallory}
	}
	return links, key
}

// vouch has a whole section, given by its number, vouch for a key.
func (w *network) vouch(section int, key chain.Ref) chain.Vouch {
	by := w.genesis.Sections[section].Key
	return chain.Vouch{By: *by, For: key, Certificate: w.certify(w.genesis.Secrets(by), chain.VouchDigest(w.Network, by.ID(w.Network), key))}
}

// Section 000 vouches for fakes of its three neighbours. The other sections are wholly honest, and their vouches are public.
func TestOneFalseSectionAndAnOldQuorumMisleadNoOtherSection(t *testing.T) {
	t.Parallel()
	const depth = 3
	w := newRealNetwork(t, depth, 12)
	for section := 1; section < 1<<depth-1; section++ {
		// The target is in the victim's other half, with section 000 on the way to it.
		bit := 0
		for section&(4>>bit) != 0 {
			bit++
		}
		links, fake := w.falseLine(address.Address{0x80 >> bit}.Prefix(depth))
		trail := []chain.Vouch{w.vouch(0, fake.Ref(w.Network))}
		for at, step := 0, 1; at != section; step <<= 1 {
			if section&step != 0 {
				trail, at = append(trail, w.vouch(at|step, w.genesis.Sections[at].Key.Ref(w.Network))), at|step
			}
		}
		for i, n := range w.nodes[section*realSeats:][:realSeats] {
			before := w.status(n)
			w.plantProof(n, links, trail)
			after := w.status(n)
			if !slices.Equal(before.Neighbours, after.Neighbours) || w.reopen(n).Counts(fake.Ref(w.Network)) {
				t.Fatalf("node %d of section %d trusts the attacker", i, section)
			}
			if len(after.Forks) == 0 && after.Counters.Rivals == 0 {
				t.Fatalf("node %d of section %d reports nothing", i, section)
			}
		}
	}
}
