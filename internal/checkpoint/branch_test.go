package checkpoint_test

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// historian is a node that answers every call with one history.
type historian struct {
	network *chain.Network
	steps   call.Steps
}

func (h *historian) Network() *chain.Network                     { return h.network }
func (h *historian) Call(context.Context, call.Request) api.Call { return h }
func (h *historian) Next() (call.Event, bool, error)             { return h.steps, true, nil }
func (*historian) Tell(call.Request)                             {}

func TestABranchGoesOnOnlyByDescent(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	first := b.Genesis()
	chosen := b.Renew(first)
	next := b.Renew(chosen)
	last := b.Renew(next)
	step := func(parent chain.Trusted) chain.Step {
		return chain.Step{Parent: *parent.Key, Link: b.Links[parent.Generation]}
	}
	rival, stray := chosen.Ref, last.Ref
	rival.ID[0]++
	stray.ID[0]++
	for name, c := range map[string]struct {
		holds, key chain.Ref
		history    []chain.Step
		want       bool
	}{
		"the chosen key":             {first.Ref, chosen.Ref, nil, true},
		"its renewal":                {chosen.Ref, next.Ref, nil, true},
		"a later key":                {last.Ref, last.Ref, []chain.Step{step(next), step(chosen)}, true},
		"a rival of the chosen key":  {first.Ref, rival, nil, false},
		"a key from an earlier fork": {stray, stray, []chain.Step{step(first)}, false},
	} {
		server := httptest.NewUnstartedServer(api.Handler(&historian{b.Network, call.Steps{Key: *last.Key, Steps: c.history}}))
		server.Config.Protocols = api.Protocols()
		server.Start()
		transport, branch := api.NewTransport(), checkpoint.NewBranch(b.Network, []*checkpoint.Draft{{Key: chosen.Ref}})
		reports := checkpoint.Reports{server.URL: {Ref: c.holds}}
		if got := branch.Extend(t.Context(), transport, reports, server.URL, c.key); got != c.want {
			t.Errorf("%s is on the branch: %v", name, got)
		}
		if got := branch.Confirmed([]chain.Ref{c.key}); got != c.want {
			t.Errorf("a checkpoint for %s confirms the branch: %v", name, got)
		}
		transport.CloseIdleConnections()
		server.Close()
	}
}
