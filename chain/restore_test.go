package chain_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// sharing is a kv.Sharer.
type sharing struct {
	*kv.Memory
	made map[string]any
}

func (s sharing) Share(name []byte, build func([]byte) any) any {
	if _, ok := s.made[string(name)]; !ok {
		s.made[string(name)] = build(name)
	}
	return s.made[string(name)]
}

func TestVerifiersThatShareATableDoNotShareWhatTheyLearn(t *testing.T) {
	b, made, first := newBuilder(), map[string]any{}, kv.NewMemory()
	b.SplitTo(1)
	old, other := b.At("0"), b.At("1")
	open(t, b, first, chain.Home).Inherit([]*chain.Key{old.Key, other.Key})
	ahead := sharing{first.Clone(), made}
	learner, bystander := open(t, b, ahead, chain.Home), open(t, b, sharing{first.Clone(), made}, chain.Home)

	// The old key stays a head, since it still holds half of its addresses, but is superseded.
	child, _ := b.Split(old)
	learner.Inherit([]*chain.Key{child.Key})
	b.Advance(b.Network.Params.Grace)
	for _, v := range []*chain.Verifier{learner, open(t, b, ahead, chain.Home)} {
		same(t, v.Heads(old.Prefix), old, child)
		expect(t, v, b.Now, old, "retired")
	}
	for _, v := range []*chain.Verifier{bystander, open(t, b, sharing{first, made}, chain.Home)} {
		same(t, v.Heads(old.Prefix), old)
		expect(t, v, b.Now, old, "accepted")
	}
}
