package trust

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A key that follows from an expired one needs two trails that share no section. The first comes
// with the links. For the second the node asks a neighbour of that key's section, which is reached by another way.

// seekSecond does so once for each key in each attempt of a fetch. Every member that is asked may answer, and each
// answer that is not enough leads here again.
func (fr *fetcher) seekSecond(f *fetch, key chain.Ref) {
	if slices.Contains(f.seconded, key) {
		return
	}
	f.seconded, f.unseconded = append(f.seconded, key), key
	fr.relay.Send(chain.SecondWay(fr.atlas.Home(), key.Prefix), &peer.AskSecond{For: key}, fr.widening(f.attempt), func(answer *peer.Answer) {
		m, ok := peer.DecodeAs[*peer.Vouched](answer.Body)
		if !ok || fr.fetches[f.head] != f {
			return
		}
		// Relays that have gone round a stalled section may have made a trail that leads away from the key, and are not
		// to blame.
		if trail := append([]chain.Vouch{m.Vouch}, answer.Trail...); fr.atlas.CheckTrail(fr.env.Now, key, trail) == nil {
			fr.told(f, &peer.Tell{Key: key, Proof: chain.Proof{Trail: trail}})
		}
	})
}

// bypassAfter is how many attempts in a row must fail before the ways to a section are taken to be down.
const bypassAfter = 2

// bypass asks straight for a distant key's links and a checkpoint, so that stopped sections on the ways between two
// healthy ones do not hold up their mail. It asks the peer that has named the key. For a section's members it asks a
// neighbour that no packet would go by.
func (fr *fetcher) bypass(f *fetch) {
	if f.unheard < bypassAfter || fr.follows(f.scope) {
		return
	}
	to, found := chain.Contact{Key: f.asking.shower}, f.asking.shower != Nobody
	if f.asking.census {
		to, found = fr.env.Pick(fr.relay.Sideways(f.asking.place))
	}
	if found {
		ask := fr.question(f, f.asking.place, f.scope)
		ask.Checkpoint, ask.Census, ask.Forward = true, f.asking.census, f.asking.census
		fr.env.Send(to, ask)
	}
}

// seekCheckpoint asks the anchors, once a whole attempt has brought no second trail. A section on that way may be down,
// and then a routed question takes long to get round it, at both ends of the mail's way in turn.
func (fr *fetcher) seekCheckpoint(f *fetch, key chain.Ref) {
	fr.checkpoints.ask(&peer.AskAnchor{For: key}, func(checkpoint *chain.Checkpoint) {
		if checkpoint != nil {
			fr.told(f, &peer.Tell{Key: key, Proof: chain.Proof{Checkpoint: checkpoint}})
		}
	})
}
