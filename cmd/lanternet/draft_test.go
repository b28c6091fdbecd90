package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/stamplog"
	"github.com/lanternet/lanternet/internal/wire"
)

// desk is an offline machine, with a network file of two revisions.
type desk struct {
	*testing.T
	*chaintest.Builder
}

func newDesk(t *testing.T) desk {
	t.Chdir(t.TempDir())
	d := desk{t, chaintest.New(chaintest.Config{Founded: chain.Millis(time.Now())})}
	d.Revise()
	d.check(os.WriteFile("network.json", d.Network.File(), 0o600))
	d.check(node.WriteKey("offline.key", d.Secret(d.Network.Latest().Offline[0])))
	return d
}

func (d desk) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d desk) exits(code int, args ...string) {
	d.Helper()
	var out strings.Builder
	if got := run(append([]string{"network"}, args...), nil, &out, &out); got != code {
		d.Fatalf("%v exited with %d, want %d:\n%s", args, got, code, &out)
	}
}

// revise drafts with reports that the anchors have made at some revisions.
func (d desk) revise(code int, revisions []uint64, flags ...string) {
	d.Helper()
	var reports stamplog.Reports
	for i, revision := range revisions {
		r, signer := call.LogReport{Time: d.Now, Revision: revision}, d.Network.Latest().Anchors[i].Signer
		r.Anchor = chain.Endorsement{Key: signer, Signature: d.Network.Sign(d.Secret(signer), r.Digest(d.Network))}
		reports = append(reports, r)
	}
	file, _ := json.Marshal(reportsFile{Reports: wire.Encode(&reports), Network: d.Network.File()})
	d.check(os.WriteFile("heads.json", file, 0o600))
	d.exits(code, append([]string{"revise", "--network", "network.json", "--stamps", "heads.json"}, flags...)...)
}

func (d desk) removeAnchor() string {
	return "--remove=" + d.Network.Latest().Anchors[0].Signer.String()
}

func TestAnchorsAreNotChangedOnTheHeadsOfAnEarlierRevision(t *testing.T) {
	d := newDesk(t)
	d.revise(exitUsage, []uint64{1, 1, 1}, d.removeAnchor())
	d.revise(exitUnreachable, []uint64{2, 1, 1}, d.removeAnchor())
	d.revise(0, []uint64{2, 2, 1}, d.removeAnchor())
}

func TestASavedSuccessorStopsADraftHoweverFewAnchorsReport(t *testing.T) {
	d := newDesk(t)
	d.Revise()
	for reports := range 4 {
		d.revise(exitUnhealthy, []uint64{3, 3, 3}[:reports])
	}
	// Claims of a revision that nobody shows do not.
	d.check(os.WriteFile("network.json", d.Network.File(), 0o600))
	d.revise(0, []uint64{4, 4, 4})
}

func TestARenewalMayTakeAnyTimeToSign(t *testing.T) {
	d := newDesk(t)
	d.revise(0, nil)
	_, draft, err := readDraft("revision.json")
	d.check(err)
	if draft.Revision.Retires.Before(d.Network.Latest().Expires) || !draft.PublishBy.IsZero() {
		t.Errorf("it voids tickets at %v, or lapses at %v", draft.Revision.Retires, draft.PublishBy)
	}
}

func TestAChangeOfAnchorsIsNotPublishedOnceItsOverlapHasRunOut(t *testing.T) {
	d := newDesk(t)
	d.revise(0, []uint64{2, 2}, d.removeAnchor(), "--overlap=1ns")
	d.exits(exitRefused, "sign", "revision.json", "--key", "offline.key", "--yes")
	d.exits(exitRefused, "publish", "revision.json")

	d.revise(0, []uint64{2, 2}, d.removeAnchor(), "--overlap=0s", "--file=theft.json")
	d.exits(0, "sign", "theft.json", "--key", "offline.key", "--yes")
}
