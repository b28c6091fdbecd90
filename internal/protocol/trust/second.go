package trust

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
)

// A key that follows from an expired one needs two trails that share no section. The first comes
// with the links. For the second the node asks a neighbour of that key's section, which is reached by another way.

// seekSecond does so once in each attempt of a fetch.
func (t *Trust) seekSecond(f *fetch, key chain.Ref) {
	if f.seconding && f.unseconded == key {
		return
	}
	f.seconding, f.unseconded = true, key
	t.relay.Send(chain.SecondWay(t.atlas.Home(), key.Prefix), &peer.AskSecond{For: key}, t.widening(f.attempt), func(answer *peer.Answer) {
		m, ok := peer.DecodeAs[*peer.Vouched](answer.Body)
		if !ok || t.fetches[f.head] != f {
			return
		}
		// Relays that have gone round a stalled section may have made a trail that leads away from the key, and are not to blame.
		if trail := append([]chain.Vouch{m.Vouch}, answer.Trail...); t.atlas.CheckTrail(t.env.Now, key, trail) == nil {
			t.told(f, &peer.Tell{Key: key, Proof: chain.Proof{Trail: trail}})
		}
	})
}

// seekCheckpoint asks the anchors, once a whole attempt has brought no second trail. A section on that way may be down, and then
// a routed question takes long to get round it, at both ends of the mail's way in turn.
func (t *Trust) seekCheckpoint(f *fetch, key chain.Ref) {
	t.askAnchors(&peer.AskAnchor{For: key}, func(checkpoint *chain.Checkpoint) {
		if checkpoint != nil {
			t.told(f, &peer.Tell{Key: key, Proof: chain.Proof{Checkpoint: checkpoint}})
		}
	})
}

// AskSecond answers with the section's vouch, if it has made one.
func (t *Trust) AskSecond(arrival *relay.Arrival, m *peer.AskSecond) {
	if vouch, ok := t.atlas.Vouch(m.For.ID); ok {
		arrival.Answer(&peer.Vouched{Vouch: *vouch}, new(vouch.By.Ref(t.env.Net)))
	}
}
