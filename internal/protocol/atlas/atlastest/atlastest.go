// Package atlastest gives the tests of a node's parts the surroundings that those need, without the rest of the node.
package atlastest

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Node is a member that serves its section.
type Node struct {
	*env.Env
	Atlas *atlas.Atlas
}

// Nodes returns the members of a section under each prefix of some length, in tree order and by seat.
func Nodes(t testing.TB, depth, seats int) (nodes []Node) {
	t.Helper()
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats = seats-1, seats, seats+1
	config := genesis.Config{Name: "test", Params: params, Scheme: quorum.Ed25519(), Now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), Links: 1}
	for i := range seats << depth {
		config.Nodes = append(config.Nodes, genesis.Node{
			Secret: quorum.NewSecret(sha256.Sum256(fmt.Append(nil, i))), Endpoint: fmt.Sprint("n", i, ":1"),
			Address: address.Address{byte(i / seats << (8 - depth)), byte(i)}, Anchor: i == 0,
		})
	}
	g, err := genesis.New(config)
	if err != nil {
		t.Fatal(err)
	}
	for i, n := range config.Nodes {
		e := &env.Env{
			Net: g.Network, Secret: n.Secret, Self: chain.Contact{Key: n.Secret.Public(), Endpoint: n.Endpoint}, Store: kv.NewMemory(),
			Rand: rand.New(rand.NewPCG(uint64(i), 0)), Log: slog.New(slog.DiscardHandler), Now: config.Now,
			Anchor: g.Anchor(n.Secret.Public()),
		}
		if err := core.Settle(e.Net, e.Store, g.Settled(i)); err != nil {
			t.Fatal(err)
		}
		a, err := atlas.Open(e)
		if err != nil {
			t.Fatal(err)
		}
		a.Move(n.Address, chain.Neighbourhood)
		a.Activate()
		nodes = append(nodes, Node{e, a})
	}
	return nodes
}

// Sent is a message and its recipient.
type Sent struct {
	To      quorum.PublicKey
	Message peer.Message
}

// Flush ends a node's turn, and returns what it has sent.
func (n Node) Flush(t testing.TB) (sent []Sent) {
	t.Helper()
	n.RunTimers(func() {})
	for _, frame := range n.Frames(n.Now) {
		messages, err := peer.Decode(frame.Data)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range messages {
			sent = append(sent, Sent{frame.To.Key, m})
		}
	}
	return sent
}
