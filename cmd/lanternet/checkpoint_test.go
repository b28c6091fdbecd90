package main

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// reporter is a node that answers every call with its status.
type reporter struct {
	network *chain.Network
	status  call.Status
}

func (r *reporter) Network() *chain.Network                     { return r.network }
func (r *reporter) Call(context.Context, call.Request) api.Call { return r }
func (r *reporter) Next() (call.Event, bool, error)             { return r.status, true, nil }
func (*reporter) Tell(call.Request)                             {}

// Two of seven members hold their section's last key, and the rest its parent.
func TestCheckpointOffersAKeyThatFewRememberOnlyIfItIsTold(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 7})
	parent := b.Genesis()
	latest := b.Renew(parent)
	census, servers := *b.Census(latest), []*httptest.Server{}
	for i := range census.Members {
		servers = append(servers, httptest.NewUnstartedServer(nil))
		census.Members[i].API = "http://" + servers[i].Listener.Addr().String()
	}
	for i, server := range servers {
		key := parent
		if i < 2 {
			key = latest
		}
		status := call.Status{Node: census.Members[i], Stage: call.Member, Key: *key.Key, Ref: key.Ref, Census: census, Revision: *b.Network.Latest()}
		server.Config.Handler, server.Config.Protocols = api.Handler(&reporter{b.Network, status}), api.Protocols()
		server.Start()
		defer server.Close()
	}
	network := filepath.Join(t.TempDir(), "network.json")
	if err := os.WriteFile(network, b.Network.File(), 0o600); err != nil {
		t.Fatal(err)
	}
	for flag, want := range map[string]string{"--few=false": "different keys, --few", "--few": latest.Ref.ID.String() + ": the present key"} {
		var out strings.Builder
		run([]string{"checkpoint", "--network", network, "--node", census.Members[0].API, flag}, strings.NewReader("n\n"), &out, &out)
		if !strings.Contains(out.String(), want) {
			t.Errorf("with %s it does not say %q:\n%s", flag, want, &out)
		}
	}
}
