package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnchorsConfirmOnlyAClockThatIsRight(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	anchor, member := w.nodes[0], w.nodes[seats]
	for off, right := range map[time.Duration]bool{0: true, -time.Minute: true, 4 * time.Minute: true, -time.Hour: false, time.Hour: false} {
		c := &chain.Challenge{Time: chain.Millis(w.now.Add(off)), Ahead: chain.Millis(w.now.Add(1000 * time.Hour))}
		id := w.call(member, call.Prove{Challenge: c})
		w.run(4 * time.Second)
		proved := w.events[id][0].(call.Proved)
		if confirmed := c.Answered(w.Network, proved.Answer, proved.Among); confirmed != right {
			t.Errorf("a clock that is off by %v is confirmed: %v", off, confirmed)
		}
	}
	now := chain.Millis(w.now)
	for _, b := range []*chain.Bundle{{Earliest: now.Add(-time.Hour), Latest: now}, {Earliest: now, Latest: now.Add(time.Hour)}} {
		if len(only[*peer.AnchorVote](w.tell(anchor, member.Key, &peer.AskAnchor{Bundle: b}))) > 0 {
			t.Errorf("a bundle from %v to %v is confirmed: true", b.Earliest, b.Latest)
		}
	}
	fake := chain.Ref{Generation: 9, ID: quorum.Hash{1}}
	ask := &peer.AskAnchor{For: fake, Bundle: &chain.Bundle{Earliest: now, Latest: now}}
	for _, vote := range only[*peer.AnchorVote](w.tell(anchor, member.Key, ask)) {
		if w.Signed(w.Latest().Anchors[0].Signer, chain.CheckpointDigest(w.Network, fake), vote.Signature) {
			t.Error("the anchor has signed for a made-up key")
		}
	}
}
