package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

func listenAnywhere(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// The network has more keys than a walk keeps.
func TestChainPrintsALongHistoryFromItsFirstKey(t *testing.T) {
	const links = 1300
	config := node.Config{Dir: node.Dir(t.TempDir()), Peers: listenAnywhere(t), API: listenAnywhere(t), Log: slog.New(slog.DiscardHandler)}
	only := genesis.Node{Secret: quorum.GenerateSecret(), Endpoint: config.Peers.Addr().String(), API: "http://" + config.API.Addr().String(), Anchor: true}
	formed, err := genesis.New(genesis.Config{
		Name: "old", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: time.Now(), Nodes: []genesis.Node{only}, Links: links,
	})
	if err != nil {
		t.Fatal(err)
	}
	config.Network = formed.Network
	settle := func(store kv.Store) error { return core.Settle(formed.Network, store, formed.Settled(0)) }
	err = errors.Join(node.WriteKey(config.Dir.AnchorFile(), formed.Anchor(only.Secret.Public())), config.Dir.Seed(formed.Network, only.Secret, settle))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- node.Run(ctx, config) }()
	defer func() { stop(); <-ended }()

	var out, said strings.Builder
	var result struct{ Keys []keyResult }
	if code := run([]string{"chain", "--json", "--network", config.Dir.NetworkFile()}, nil, &out, &said); code != 0 {
		t.Fatalf("it exits with %d: %s", code, &said)
	}
	if err := json.Unmarshal([]byte(out.String()), &result); err != nil || len(result.Keys) <= links {
		t.Fatalf("it prints %d keys for %d links: %v", len(result.Keys), links, err)
	}
	for i, key := range result.Keys {
		if key.Generation != uint64(i) || (key.Cause == "first") != (i == 0) {
			t.Fatalf("in place %d it prints key %d, made by %q", i, key.Generation, key.Cause)
		}
	}
}
