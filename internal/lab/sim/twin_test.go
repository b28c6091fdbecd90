package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// A cut stands in for the twin's taking all connections, which depends on who dials first.
func TestOneCopyOfATwinnedAnchorMustHaveLiveKeys(t *testing.T) {
	t.Parallel()
	params := Small()
	w := New(Setup{Seed: 1, Params: params, Sections: []Section{{Prefix("*"), 7}}, Anchors: 1, Latency: time.Millisecond})
	anchor := w.nodes[slices.IndexFunc(w.nodes, (*Node).Anchor)]
	w.Run(5 * time.Second)
	anchor.Twin()
	twin := w.nodes[len(w.nodes)-1]
	blamed := func() bool {
		return slices.ContainsFunc(w.operator.lapses(), func(l lapse) bool { return strings.HasPrefix(l.what(), "anchor") })
	}

	w.Partition(anchor)
	w.Run(params.Lifetime + time.Minute)
	if status, _ := anchor.Status(); status.Key.Live(w.Network, w.Now()) {
		t.Fatal("the original has kept up")
	}
	if blamed() {
		t.Error("the anchor is blamed, though its twin has kept up")
	}

	w.Partition(twin)
	w.Run(params.Lifetime + time.Minute)
	if !blamed() {
		t.Error("the anchor is not blamed, though both copies are behind")
	}
	if w.failed() {
		t.Error(w.violation)
	}
}
