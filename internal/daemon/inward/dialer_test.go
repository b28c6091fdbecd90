package inward

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
)

func TestAFailedLookupDecidesNothingForGood(t *testing.T) {
	network, usual := chaintest.New(chaintest.Config{}).Network, lookup
	for i := range network.Latest().Anchors {
		network.Latest().Anchors[i].Endpoint = "anchor:1"
	}
	type names map[string]string
	var known names
	t.Cleanup(func() { lookup = usual })
	lookup = func(_ context.Context, host string) ([]netip.Addr, error) {
		if known[host] == "" {
			return nil, errors.New("no answer")
		}
		return []netip.Addr{netip.MustParseAddr(known[host])}, nil
	}
	guard := ForNode(network, "self:1")
	for i, step := range []struct {
		known names
		want  error
	}{
		{nil, ErrRefused},
		{names{"self": "192.0.2.2"}, ErrRefused},
		{names{"self": "10.0.0.2"}, nil},
		{names{"self": "10.0.0.2", "anchor": "192.0.2.1"}, ErrRefused},
		{names{"anchor": "10.0.0.1"}, nil},
		{nil, nil},
	} {
		known = step.known
		if err := guard(t.Context(), "10.0.0.3:1"); !errors.Is(err, step.want) {
			t.Errorf("step %d: got %v, want %v", i, err, step.want)
		}
		if err := guard(t.Context(), "192.0.2.3:1"); err != nil {
			t.Errorf("step %d: a public address got %v", i, err)
		}
	}
}
