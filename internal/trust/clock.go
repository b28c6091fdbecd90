package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// challengeWork is about twice what a challenge costs an anchor, who would slow a node that passed on too many, checkpoints
// and all. No answer can be shared. It is no more, since every new client makes one, and one host may start hundreds.
const challengeWork = 400 * time.Microsecond

// passChallenge asks the anchors whether a client's clock is right, and gives the client their answer if there is one.
func (t *Trust) passChallenge(id call.ID, request call.Prove) {
	t.env.Charge(t.env.Cause.Host, challengeWork)
	ask := &peer.AskAnchor{For: request.Challenge.Ref(t.env.Net), Challenge: request.Challenge}
	t.askAnchors(ask, func(answer *chain.Checkpoint) {
		t.env.Reply(id, call.Proved{Answer: answer, Revisions: t.env.Net.RevisionsAfter(request.Revision)}, true)
	})
}

// answerChallenge signs if this anchor's clock agrees. It works out the reference itself, or it could be made to sign for any key.
func (t *Trust) answerChallenge(from quorum.PublicKey, c *chain.Challenge) {
	if t.env.Now.Sub(c.Time).Abs() <= t.env.Net.Params.Skew {
		t.signAsAnchor(from, c.Ref(t.env.Net))
	}
}
