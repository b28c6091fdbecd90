package client_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// A node has named a URL on loopback, as any can in a salvage, and a member in its census.
func TestAClientOfAPublicNetworkDialsNoPrivateAddressUnlessItIsGiven(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		anchor, host   string
		given, dialled bool
	}{
		{"192.0.2.1:7420", "127.0.0.1", false, false}, {"192.0.2.1:7420", "localhost", false, false},
		{"192.0.2.1:7420", "127.0.0.1", true, true}, {"10.0.0.1:7420", "127.0.0.1", false, true}, {"localhost:7420", "127.0.0.1", false, true},
	} {
		founder := chain.Contact{Key: quorum.NewSecret([32]byte{1}).Public(), Endpoint: c.anchor}
		network, err := chain.NewNetwork(chain.Charter{
			Name: "test", Params: chain.DefaultParams(), Founded: time.UnixMilli(1), Founders: []chain.Node{{Contact: founder}},
			First: chain.Terms{
				Number: 1, Anchors: []chain.Anchor{{Signer: quorum.NewSecret([32]byte{2}).Public(), Contact: founder}}, Threshold: 1,
				Offline: quorum.Roster{quorum.NewSecret([32]byte{3}).Public()}, OfflineThreshold: 1,
			},
		}, quorum.Ed25519())
		if err != nil {
			t.Fatal(err)
		}
		victim, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		var dialled atomic.Bool
		go func() {
			for conn, err := victim.Accept(); err == nil; conn, err = victim.Accept() {
				dialled.Store(true)
				_ = conn.Close()
			}
		}()
		_, port, _ := net.SplitHostPort(victim.Addr().String())
		url, config := "http://"+net.JoinHostPort(c.host, port), client.Config{Network: network}
		if c.given {
			config.Nodes = []string{url}
		}
		reader, err := client.Open(config)
		if err != nil {
			t.Fatal(err)
		}
		if err := reader.PingNamed(t.Context(), url); dialled.Load() != c.dialled {
			t.Errorf("%+v: the call ends in %v", c, err)
		}
		_, _ = reader.Close(), victim.Close()
	}
}
