package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

func TestOtherSitesAreRefused(t *testing.T) {
	for _, c := range []struct {
		name, request, header, value string
		want                         int
	}{
		{"the page itself", "http://127.0.0.1:7480/add", "Sec-Fetch-Site", "same-origin", http.StatusOK},
		{"the page by name", "http://localhost:7480/add", "Origin", "http://localhost:7480", http.StatusOK},
		{"another site", "http://127.0.0.1:7480/add", "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{"another port", "http://127.0.0.1:7480/add", "Sec-Fetch-Site", "same-site", http.StatusForbidden},
		{"another site, in an old browser", "http://127.0.0.1:7480/add", "Origin", "http://evil.example", http.StatusForbidden},
		{"a name that resolves to loopback", "http://evil.example:7480/add", "Sec-Fetch-Site", "same-origin", http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodPost, c.request, nil), httptest.NewRecorder()
		request.Header.Set(c.header, c.value)
		guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s: status %d, want %d", c.name, response.Code, c.want)
		}
	}
}

func statusOf(b *chaintest.Builder, key chain.Trusted) call.Status {
	return call.Status{Stage: call.Member, Key: *key.Key, Ref: key.Ref, Census: *b.Census(key)}
}

func TestTheTreeHasNoGapsOrOverlaps(t *testing.T) {
	b, seen := chaintest.New(chaintest.Config{}), tree{}
	hear := func(key chain.Trusted, want ...chain.Trusted) {
		t.Helper()
		seen.learn(checkpoint.Reports{"": statusOf(b, key)})
		got, _ := seen.cover(address.Prefix{})
		if !slices.EqualFunc(got, want, func(s call.Status, k chain.Trusted) bool { return s.Ref == k.Ref }) {
			t.Fatalf("after %v the tree has %d sections, from %v on", key.Ref, len(got), got[0].Ref)
		}
	}
	first := b.Genesis()
	hear(first, first)
	zero, one := b.Split(first)
	hear(zero, first)
	hear(one, zero, one)
	hear(first, zero, one) // from a node that lags
	merged := b.Merge(zero, one)
	hear(merged, merged)
	newZero, newOne := b.Split(merged)
	hear(newZero, merged) // not beside the 1 from before the merge
	hear(newOne, newZero, newOne)
	hear(zero, newZero, newOne)
}

func TestNodesAreShownWhereTheirSectionListsThem(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	head := statusOf(b, b.Genesis())
	members := head.Census.Members
	nodes := []localnet.Node{
		{ID: 0, API: members[0].API, Running: true}, {ID: 1, API: members[1].API, Running: true}, {ID: 2, API: members[2].API},
		{ID: 3, API: "newcomer", Running: true},
	}
	v := describe(b.Network, []call.Status{head}, nodes, checkpoint.Reports{members[0].API: head, "newcomer": {Stage: call.Knocking}})
	var got []string
	for _, node := range slices.Concat(v.Sections[0].Members[:4], v.Outside) {
		got = append(got, fmt.Sprint(node.ID, " ", node.Stage))
	}
	if want := []string{"0 member", "1 silent", "2 stopped", "-1 silent", "3 knocking"}; !slices.Equal(got, want) {
		t.Errorf("the nodes are %q, want %q", got, want)
	}
}

func TestOnlySoundForksAreShownAndEachOnce(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	key, attacker := b.Genesis(), b.Branch()
	attacker.Change(key)
	next := b.Renew(key)
	sound := &chain.Fork{Key: *key.Key, Links: [2]chain.Link{b.Last(), attacker.Last()}}
	unsound := &chain.Fork{Key: *next.Key, Links: sound.Links}
	got := forks(b.Network, checkpoint.Reports{"a": {Forks: []*chain.Fork{unsound, sound}}, "b": {Forks: []*chain.Fork{sound}}})
	if len(got) != 1 || got[0].Key != key.Ref.ID || got[0].Culprits < key.Roster.Witnesses() {
		t.Errorf("the forks are %+v", got)
	}
}

func TestHistoryKeepsWhatALaterPageLacks(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	zero, one := b.Split(b.Genesis())
	zero, one = b.Ask(zero), b.Accept(one)
	merged := b.Merge(zero, one)
	halves := b.Links[len(b.Links)-2:]
	h := newHistory(b.Network)
	h.learn(*merged.Key, []chain.Step{{Parent: *zero.Key, Link: halves[0]}, {Parent: *one.Key, Link: halves[1]}})
	renewed := b.Renew(merged)
	h.learn(*renewed.Key, []chain.Step{{Parent: *merged.Key, Link: b.Last()}})

	keys := h.recent(nil)
	if len(keys) != 4 || keys[2].Cause != "merge" || !slices.Equal(keys[2].Parents, []quorum.Hash{zero.Ref.ID, one.Ref.ID}) || keys[3].Cause != "renew" {
		t.Errorf("the keys are %+v", keys)
	}
}
