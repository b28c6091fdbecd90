package main

import (
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/stamplog"
	"github.com/lanternet/lanternet/quorum"
)

// Waiting cures an anchor that is behind, and never a network file that is.
func TestNetworkStampsNamesAnOldNetworkFile(t *testing.T) {
	network := chaintest.New(chaintest.Config{}).Network
	terms := network.Latest()
	for revision, want := range map[uint64]string{terms.Number + 1: "out of date", terms.Number - 1: "not every anchor"} {
		reports := stamplog.Reports{{Revision: revision}}
		reports[0].Anchor.Key = terms.Anchors[0].Signer
		err := logsVerdict([]anchorLog{describeLog(network, reports, terms.Anchors[0])})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("an anchor at revision %d gives %v, want %q", revision, err, want)
		}
	}
}

func TestNetworkStampsWaitsForWhatAnAnchorNeedsOrCanGet(t *testing.T) {
	network := chaintest.New(chaintest.Config{}).Network
	terms, heads := network.Latest(), []chain.LogHead{{Size: 2}}
	for name, reports := range map[string]stamplog.Reports{
		"done":       {{Held: heads}, {Held: heads}},
		"needed":     {{Lacking: heads}},
		"to be had":  {{}, {Held: heads}},
		"closing":    {{State: call.LogClosing}},
		"restoring":  {{State: call.LogRestoring}},
		"unclosed":   {{State: call.LogAwaitingClosed}},
		"unmirrored": {{State: call.LogUnmirrored}},
	} {
		reports[0].Revision, reports[0].Anchor.Key = terms.Number, terms.Anchors[0].Signer
		if log := describeLog(network, reports, terms.Anchors[0]); log.Done != (name == "done") {
			t.Errorf("%s: %+v", name, log)
		}
	}
}

func TestALogThatIsBeingRestoredIsSealedButDoesNotCount(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	b.Revise(func(t *chain.Terms) { t.Anchors, t.Threshold = t.Anchors[:1], 1 })
	// The last two have yet to get the restamps of the change before, which no later revision can seal.
	for _, state := range []call.LogState{call.LogRestoring, call.LogClosing, call.LogAwaitingClosed} {
		reports := stamplog.Reports{{Revision: 2, State: state, Head: chain.LogHead{Size: 2}}}
		reports[0].Anchor.Key = b.Network.Latest().Anchors[0].Signer
		if heads, short := reports.Heads(b.Network, b.Now); len(heads) != 1 || short != 1 {
			t.Errorf("in state %d it seals %v, and is %d short", state, heads, short)
		}
	}
}

// Or else a thief of its key could stop the revision that removes it.
func TestOneAnchorsWordDoesNotStopADraft(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	b.Revise(func(terms *chain.Terms) {
		terms.Anchors, terms.Threshold = nil, 2
		for range 3 { // with no API, so none can show a revision
			contact := chain.Contact{Key: quorum.GenerateSecret().Public()}
			terms.Anchors = append(terms.Anchors, chain.Anchor{Signer: quorum.GenerateSecret().Public(), Contact: contact})
		}
	})
	terms := b.Network.Latest()
	var reports stamplog.Reports
	for _, anchor := range terms.Anchors {
		reports = append(reports, call.LogReport{Revision: terms.Number + 1, Anchor: chain.Endorsement{Key: anchor.Signer}})
		if reports.Newest(t.Context(), b.Network) != b.Network {
			t.Errorf("%d anchors stop a draft without showing a revision", len(reports))
		}
	}
}
