package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The first leader of a handover is slow, and the second is hostile. It proposes a good link, which it alone is to
// sign jointly, and gives no other signature. The first leader's vote for the link is then lost, once.
func TestALeadersPlanCannotMakeAMemberHoldAFalseLink(t *testing.T) {
	t.Parallel()
	for name, planned := range map[string]bool{"control, no plan": false, "a plan for one signer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t)
			first, liar := c.leader, c.node(c.key.Roster[c.ballots(c.leader).Leader(1)])
			census := c.status(liar).Census
			var value []byte
			c.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if b, ok := m.(*peer.Ballot); ok && from == liar && value == nil {
					value = b.Message.Value
				}
				vote, votes := m.(*peer.LinkVote)
				slow, lost := is[*peer.Prepare](m), votes && !vote.Again
				return (from != first || !slow && !lost) && (from != liar || value == nil || is[*peer.Fetched](m))
			}
			c.turn(liar, core.Leave{})
			for i := 0; value == nil && i < 3000; i++ {
				c.run(10 * time.Millisecond)
			}
			var p successor.Proposal
			if err := wire.Decode(value, &p); err != nil {
				t.Fatal("the second leader has not proposed: ", err)
			}
			statement, _, _ := p.Outcome(c.Network, c.key, &census)
			vote := &peer.LinkVote{Key: c.key.Ref}
			if p.Plan = nil; planned {
				cosigner, _ := c.Cosigner()
				nonce, commitment := cosigner.NewNonce(liar.secret)
				plan, _ := c.NewPlan(quorum.Seats(0).With(c.key.Roster.Seat(liar.Key)), []quorum.Commitment{commitment})
				joint, _ := c.NewJoint(c.key.Roster, plan, statement.Digest(c.Network))
				p.Plan, vote.Share = &plan, joint.Sign(liar.secret, nonce)
			}
			ballot := &peer.Ballot{Key: c.key.Ref, Message: agreement.Message{Value: wire.Encode(&p)}}
			ballot.Message.Position = agreement.Position{Round: 1, Step: agreement.Prevote}
			ballot.Message.Prevote = c.ballots(liar).Vote(ballot.Message.Position, c.ballots(liar).Hash(ballot.Message.Value))
			pass, shared := c.pass, false
			c.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if from == first && is[*peer.LinkVote](m) && !shared {
					shared, c.flying = true, slices.Insert(c.flying, 0, frame{liar.Key, first.Key, peer.Encode(vote)})
				}
				return pass(from, to, m)
			}
			for _, n := range c.nodes {
				c.send(liar.Key, n.Key, ballot)
			}
			c.run(time.Second)
			liar.machine, c.pass = nil, nil
			if c.run(10 * time.Minute); !shared || c.status(first).Ref == c.key.Ref {
				t.Errorf("ten minutes later the section is %s at %v, and the link had been decided: %v", c.status(first).Stage, c.status(first).Ref, shared)
			}
		})
	}
}
