package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// link has the present members of a node's section certify anything.
func (w *network) link(n *node, statement chain.Statement) *peer.Linked {
	status := w.status(n)
	statement.Parent = status.Ref.ID
	return &peer.Linked{Link: chain.Link{Statement: statement, Certificate: w.certify(w.genesis.Secrets(&status.Key), statement.Digest(w.Network))}}
}

// signs reports whether a node of the first section would vote for a new message.
func (w *network) signs(n *node) bool {
	w.calls++
	s := w.writer(byte(w.calls))
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	return len(only[*peer.Vote](w.tell(n, w.nodes[1].Key, &peer.Propose{Key: w.status(n).Ref, Voters: 1<<seats - 1, Items: []peer.Item{item}}))) > 0
}

// reportsSealed reports whether a node answers a request to close that no quorum has made, as only a sealed one does.
func (w *network) reportsSealed(n *node) bool {
	return len(only[*peer.Report](w.tell(n, w.nodes[1].Key, &peer.Close{Key: w.status(n).Ref}))) > 0
}

func TestANewcomerSurvivesALinkFromNoKey(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	newcomer := w.add(address.Address{})
	w.start(newcomer)
	w.tell(newcomer, secret("stranger").Public(), new(peer.Linked))
}

// A proposer may date a link as late as the others will bear, which is too late for a slow clock.
func TestARestartDoesNotUndoASeal(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim := w.nodes[0]
	if !w.signs(victim) {
		t.Fatal("the member is not serving")
	}
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.LinkVote](m) }
	w.turn(w.nodes[3], core.Leave{})
	w.run(3 * time.Second)
	if !w.reportsSealed(victim) {
		t.Fatal("the section has not decided")
	}
	w.start(victim)
	w.tell(victim, w.nodes[1].Key, w.link(victim, chain.Statement{Birth: w.now.Add(w.Params.Skew + time.Minute)}))
	w.run(3 * time.Second)
	if w.signs(victim) {
		t.Error("a member signed after it had reported as sealed")
	}
}

func TestAMemberSealsWhenHalfAMergeFallsDue(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, section := w.nodes[0], w.nodes[:seats]
	inside := func(key quorum.PublicKey) bool {
		return slices.ContainsFunc(section, func(n *node) bool { return n.Key == key })
	}
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return inside(from.Key) == inside(to) }
	status := w.status(victim)
	commit := w.link(victim, chain.Statement{Kind: chain.Ask, Birth: w.now, Children: []chain.Diff{chain.NewDiff(w.Network, status.Key.Roster, &status.Census)}})
	for _, n := range section {
		w.send(w.nodes[1].Key, n.Key, commit)
	}
	w.run(time.Second)
	half := &chain.Half{Pledges: [2]quorum.Hash{w.status(victim).Key.Pledge, {1}}}
	stranger := secret("stranger").Public()
	w.tell(victim, stranger, w.link(victim, chain.Statement{Kind: chain.Yield, Birth: w.now.Add(w.Params.Skew + time.Second), Half: half}))
	if !w.signs(victim) {
		t.Fatal("the member is not serving")
	}
	w.run(2 * time.Second)
	w.tell(victim, stranger, new(peer.Linked))
	if sealed, signs := w.status(victim).Stage == call.Sealed, w.signs(victim); !sealed || signs {
		t.Errorf("is sealed: %v; signs: %v", sealed, signs)
	}
}

func TestKnockingFastDoesNotMultiplyProbes(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	contact := chain.Contact{Key: secret("stranger").Public(), Endpoint: "victim:80"}
	join := &peer.Join{Contact: contact}
	join.Signature = w.Sign(secret("stranger"), join.Digest(w.Network))
	knocks := slices.Repeat([]peer.Message{join}, 100)
	if probes := w.turn(w.nodes[0], core.Frame{From: contact.Key, Data: peer.Encode(knocks...)}).Probes; len(probes) != 1 {
		t.Errorf("%d probes", len(probes))
	}
}
