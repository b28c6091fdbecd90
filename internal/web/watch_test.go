package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
)

type unreachable struct{}

func (unreachable) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("no route")
}

func TestAWatchFollowsSplitsMergesAndOutages(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	var heads []chain.Trusted
	prove := func(_ context.Context, a address.Address) (chain.Trusted, *chain.Census, error) {
		for _, head := range heads {
			if head.Prefix.Contains(a) {
				return head, b.Census(head), nil
			}
		}
		return chain.Trusted{}, nil, errors.New("no answer")
	}
	shows := func(w *watch, want string, notice bool) {
		t.Helper()
		for i := range w.parts {
			w.parts[i].visited = time.Time{}
		}
		var g glance
		for range 3 {
			g = w.glance(t.Context())
		}
		var got []address.Prefix
		for _, head := range g.heads {
			got = append(got, head.Ref.Prefix)
		}
		if fmt.Sprint(got) != want || notice != (g.notice != "") {
			t.Fatalf("the map has %v and the notice %q, and should have %s", got, g.notice, want)
		}
	}
	scope, _ := address.ParsePrefix("11")
	whole, narrow := newWatch(prove, b.Network, unreachable{}, address.Prefix{}), newWatch(prove, b.Network, unreachable{}, scope)
	shows(whole, "[]", true)
	heads = []chain.Trusted{b.Genesis()}
	shows(whole, "[*]", false)
	shows(narrow, "[*]", false)
	zero, one := b.Split(heads[0])
	left, right := b.Split(one)
	heads = []chain.Trusted{zero, left, right}
	shows(whole, "[0 10 11]", false)
	shows(narrow, "[11]", false)
	heads = []chain.Trusted{left, right}
	shows(whole, "[0 10 11]", true)
	heads = []chain.Trusted{zero, b.Merge(left, right)}
	shows(whole, "[0 1]", false)
	shows(narrow, "[1]", false)
}
