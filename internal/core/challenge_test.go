package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnchorsConfirmOnlyAClockThatIsRight(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	anchor, member := w.nodes[0], w.nodes[seats]
	for off, right := range map[time.Duration]bool{0: true, -time.Minute: true, -time.Hour: false, time.Hour: false} {
		c := &chain.Challenge{Time: chain.Millis(w.now.Add(off)), Ahead: chain.Millis(w.now.Add(1000 * time.Hour))}
		id := w.call(member, call.Prove{Challenge: c})
		w.run(4 * time.Second)
		answer := w.events[id][0].(call.Proved).Answer
		if confirmed := answer != nil && answer.For == c.Ref(w.Network) && answer.Check(w.Network, w.now) == nil; confirmed != right {
			t.Errorf("a clock that is off by %v is confirmed: %v", off, confirmed)
		}
	}
	fake := chain.Ref{Generation: 9, ID: quorum.Hash{1}}
	ask := &peer.AskAnchor{For: fake, Challenge: &chain.Challenge{Time: chain.Millis(w.now), Ahead: chain.Millis(w.now)}}
	for _, vote := range only[*peer.AnchorVote](w.tell(anchor, member.Key, ask)) {
		if w.Signed(w.Latest().Anchors[0].Signer, chain.CheckpointDigest(w.Network, fake), vote.Signature) {
			t.Error("the anchor has signed for a made-up key")
		}
	}
}
