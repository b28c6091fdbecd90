package chain_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// The rules of succession are told in internal/vectors. These tests are of what is kept, and where.

func restart(t *testing.T, n *chain.Network, archive chain.Archive) *chain.Verifier {
	t.Helper()
	v, err := chain.NewVerifier(n, archive)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestAnOldNetworkFileRollsNothingBack(t *testing.T) {
	b, archive := chaintest.New(chaintest.Config{}), kv.NewMemory()
	founding := b.Network
	b.Revise(b.NewAnchors)
	v := restart(t, b.Network, archive) // one revision comes in a file, and one from a node
	if err := v.Revise([]chain.Revision{*b.Revise(b.NewOfflineKeys)}); err != nil {
		t.Fatal(err)
	}
	if got := restart(t, founding, archive).Network(); got.LatestID() != b.Network.LatestID() {
		t.Errorf("it is back at revision %d", got.Latest().Number)
	}
}

func TestTheNetworkFileDecidesBetweenRivals(t *testing.T) {
	b, archive := chaintest.New(chaintest.Config{}), kv.NewMemory()
	founding, thief := b.Network, b.Branch()
	stolen := thief.Revise(b.NewOfflineKeys)
	thief.Revise()
	b.Revise()
	if err := restart(t, founding, archive).Revise(thief.Network.Revisions()); err != nil {
		t.Fatal(err)
	}
	for _, file := range []*chain.Network{b.Network, founding} {
		v := restart(t, file, archive)
		if rivals := v.RivalRevisions(); v.Network().LatestID() != b.Network.LatestID() || len(rivals) != 1 || rivals[0].ID(file) != stolen.ID(file) {
			t.Errorf("it is at revision %d, with %d rivals", v.Network().Latest().Number, len(rivals))
		}
	}
}

func TestOneRevisionBringsRivalsTogether(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	other := b.Branch()
	rival := other.Revise(b.NewOfflineKeys)
	b.Revise(b.NewOfflineKeys)
	both := *b.Endorse(b.Revise(), rival.Offline...)
	v := restart(t, other.Network, kv.NewMemory())
	page := b.Network.RevisionsAfter(v.Network().LatestID())
	if err := v.Revise([]chain.Revision{page[0], both}); err == nil || v.Network().LatestID() != b.Network.LatestID() {
		t.Errorf("it is at revision %d, and the verdict is %v", v.Network().Latest().Number, err)
	}
}

func TestRevisionsComeInPages(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	v := restart(t, b.Network, kv.NewMemory())
	for range chain.PageRevisions + 1 {
		b.Revise()
	}
	for _, want := range []int{chain.PageRevisions, 1, 0} {
		page := b.Network.RevisionsAfter(v.Network().LatestID())
		if err := v.Revise(page); err != nil || len(page) != want {
			t.Fatalf("a page of %d, want %d: %v", len(page), want, err)
		}
	}
}

func TestANetworkFileCarriesItsRevisions(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	id := b.Network.ID
	b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Admission = []byte{0xab} })
	last := b.Revise(b.NewOfflineKeys)
	file := b.Network.File()
	if n, err := chain.ParseNetwork(file); err != nil || n.ID != id || n.LatestID() != b.Network.LatestID() || !bytes.Equal(n.File(), file) {
		t.Fatalf("the file does not survive being read: %v", err)
	}
	for _, c := range []struct{ old, new, want string }{
		{last.Anchors[0].Endpoint, "elsewhere:1", "is bad"},
		{`"admission": "ab"`, `"admission": "ac"`, "is bad"},
		{`"number": 3`, `"number": 4`, "in order"},
		{`"number": 3`, `"number": 2`, "in order"},
		{`"number": 1`, `"number": 0`, "the number 1"},
		{`"least_wire"`, `"most_wire"`, "unknown field"},
		{`"signature": "`, `"signature": "00`, "128 hexadecimal"},
	} {
		if _, err := chain.ParseNetwork(bytes.Replace(file, []byte(c.old), []byte(c.new), 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s -> %s: %v, want %s", c.old, c.new, err, c.want)
		}
	}
}

func TestACheckpointUnderARivalCountsOnlyIfItsAnchorsDo(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	mistaken, thief, now := b.Branch(), b.Branch(), b.Network.Founded
	mistaken.Revise(func(terms *chain.Terms) { terms.Admission = []byte("other") })
	thief.Revise(b.NewAnchors)
	b.Revise()
	n, key := b.Network, b.Genesis().Ref
	genuine := mistaken.Checkpoint(key)
	if err := genuine.Relabeled(n, now).Check(n, now); err != nil || !genuine.Stale(n, now) {
		t.Errorf("the same anchors' word was refused, or the original has changed: %v", err)
	}
	if stolen := thief.Checkpoint(key); stolen.Relabeled(n, now) != stolen {
		t.Error("other anchors' word was relabeled")
	}
}

func TestADraftSaysWhoseSignaturesItLacks(t *testing.T) {
	b := newBuilder()
	old, draft := b.Network.Latest().Offline, b.Draft(b.NewOfflineKeys)
	for _, c := range []struct {
		signer       quorum.PublicKey
		ofOld, ofNew int
	}{{old[0], 1, 2}, {old[0], 1, 2}, {draft.Offline[0], 1, 1}, {old[1], 0, 1}, {draft.Offline[2], 0, 0}} {
		ofOld, ofNew, err := b.Network.Lacking(b.Endorse(draft, c.signer))
		if err != nil || ofOld != c.ofOld || ofNew != c.ofNew {
			t.Errorf("it lacks %d old and %d new (%v), want %d and %d", ofOld, ofNew, err, c.ofOld, c.ofNew)
		}
		if _, err := b.Network.Revise(draft); (err == nil) != (ofOld+ofNew == 0) {
			t.Errorf("it lacks %d old and %d new, and the verdict is %v", ofOld, ofNew, err)
		}
	}
}

func TestACheckpointCountsForAsLongAsItsAnchorsDo(t *testing.T) {
	b := newBuilder()
	checkpoint, first := b.Checkpoint(b.Genesis().Ref), b.Network.Latest().Anchors
	b.Revise()
	if err := checkpoint.Renewed(b.Network, b.Now).Check(b.Network, b.Now); err != nil {
		t.Errorf("a revision that keeps the anchors voids their checkpoint: %v", err)
	}
	if departed := b.Network.DepartedAnchors(); departed != nil {
		t.Errorf("%d anchors have departed", len(departed))
	}
	b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Anchors[0] = first[0] })
	if checkpoint.Renewed(b.Network, b.Now).Check(b.Network, b.Now) == nil {
		t.Error("a checkpoint outlasts its anchors")
	}
	if departed := b.Network.DepartedAnchors(); !slices.Equal(departed, first[1:]) {
		t.Errorf("the departed anchors are %v, want %v", departed, first[1:])
	}
}
