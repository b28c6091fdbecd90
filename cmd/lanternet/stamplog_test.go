package main

import (
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/stamplog"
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
