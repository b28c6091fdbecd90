package directory_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

func open(n atlastest.Node) *directory.Directory {
	d := directory.Open(n.Env, n.Atlas, nil)
	d.Changed()
	return d
}

// move returns a move of one node, which another has signed.
func move(of, signer atlastest.Node, endpoint string, number uint64) []chain.Move {
	listed, _ := of.Atlas.Own().Find(of.Self.Key)
	m := chain.Move{Listed: listed, Endpoint: endpoint, Number: number}
	m.Signature = signer.Sign(m.Digest(of.Net))
	return []chain.Move{m}
}

func TestOnlyANodesOwnLatestMoveCounts(t *testing.T) {
	nodes := atlastest.Nodes(t, 0, 5)
	d, mover := open(nodes[0]), nodes[1]
	d.Take(move(mover, mover, "first:1", 1))
	d.Take(move(mover, mover, "latest:1", 3))
	d.Take(move(mover, mover, "replayed:1", 2))
	d.Take(move(mover, nodes[2], "forged:1", 4))
	for name, d := range map[string]*directory.Directory{"before": d, "after": open(nodes[0])} {
		if at := d.Resolve(mover.Self).Endpoint; at != "latest:1" {
			t.Errorf("%s a restart, the node is dialled at %s", name, at)
		}
	}
}

func TestAMoveIsAnnouncedUntilAQuorumHasAnswered(t *testing.T) {
	nodes := atlastest.Nodes(t, 0, 5)
	mover := nodes[4]
	mover.Self.Endpoint = "new:1"
	d := open(mover)
	for answered, want := range []bool{true, true, true, false} { // It is one of the four itself.
		mover.Flush(t)
		sent := atlastest.All[*peer.Moved](mover.Run(t, mover.Net.Params.Silence))
		if announced := len(sent) > 0 && sent[0].Moves[0].Endpoint == "new:1"; announced != want {
			t.Errorf("after %d answers the mover sent %d announcements", answered, len(sent))
		}
		d.Moved(nodes[answered].Self.Key, new(peer.Moved))
	}
}

func TestANodeOutbidsAMoveOfItsOwnThatItHasForgotten(t *testing.T) {
	nodes := atlastest.Nodes(t, 0, 5)
	n, other := nodes[1], open(nodes[0])
	forgotten := move(n, n, "old:1", 1<<50)
	other.Take(forgotten)
	open(n).Take(forgotten)
	for _, m := range atlastest.All[*peer.Moved](n.Flush(t)) {
		other.Moved(n.Self.Key, m)
	}
	if at := other.Resolve(n.Self); at != n.Self {
		t.Errorf("the node is dialled at %s", at.Endpoint)
	}
}
