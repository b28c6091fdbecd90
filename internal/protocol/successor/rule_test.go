package successor

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Four of a network's seven nodes leave. aae01a19 let all of them go, and later builds keep four members.
func TestAStoredDecisionKeepsItsOutcome(t *testing.T) {
	s := newSection("", 0, quorum.Hash{})
	p := Proposal{Kind: chain.Change, Birth: s.Now, Readies: s.readies(peer.Ready{}, upTo(7)...), Leaves: s.leaves(upTo(4)...)}
	present := wire.Encode(&p)
	stored := append([]byte{byte(chain.Change)}, present[1:]...)
	fromFirst := kv.NewMemory()
	NoteFirstRule(fromFirst)
	for name, c := range map[string]struct {
		value   []byte
		store   kv.Store
		members int
	}{
		"stored by aae01a19":            {stored, fromFirst, 3},
		"stored by 626e01b6":            {stored, kv.NewMemory(), 4},
		"new, in a store from aae01a19": {present, fromFirst, 4},
	} {
		decided, err := Decided(c.value, c.store)
		if err != nil || string(wire.Encode(decided)) != string(c.value) {
			t.Fatalf("%s: it does not encode as it came: %v", name, err)
		}
		_, censuses, err := decided.Outcome(s.Network, s.key, s.census)
		if err != nil || len(censuses[0].Members) != c.members {
			t.Errorf("%s: want %d members, got %v: %v", name, c.members, censuses, err)
		}
	}
}
