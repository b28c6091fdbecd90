package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestDistantReservesCopyNoMailInAMergeAndItsHistorySlowly(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 5}, {Prefix("1"), 9}}
	w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Links: 400, Latency: 20 * time.Millisecond})
	w.Run(15 * time.Second)
	w.NewApp(Prefix("1")).Open(w.NewApp(Prefix("1"))).Send(20, 100)
	w.Drain()
	asker, pieces, pages := w.ordinary("0"), 0, 0
	newMole(w, asker[2]).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Fetched:
			pieces += len(m.Pieces)
		case *peer.History:
			pages++
		}
		return false
	}
	asker[0].Leave()
	asker[1].Leave()
	w.Await("the merge", time.Minute, func() bool { return len(w.Sections()) == 1 })
	w.Run(5 * time.Second)
	early := pages
	if w.Run(time.Minute); pieces > 0 || early > 1 || pages < 4 {
		t.Errorf("it fetched %d boxes, and %d of %d pages of history at once", pieces, early, pages)
	}
	mustPass(w, t)
}

// The mail waits in its outbox through a handover, so a tree names it and its release keeps it aside. The release also
// puts it in the retained log. The merge then brings its inbox to the same disks.
func TestAMergeLeavesNoThirdCopyOfMail(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 6}, {Prefix("1"), 6}}
	w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Latency: time.Millisecond})
	streams := make([]*Stream, 6)
	for i := range streams {
		streams[i] = w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1")))
		streams[i].Send(1, 0)
	}
	w.Drain()
	source, leavers := w.Sections()[0], w.ordinary("0")
	cut := w.Partition(w.Members(Prefix("1").First())...)
	for _, s := range streams {
		s.Send(8, mail.MaxPayload)
	}
	w.Await("2 MiB in the outboxes", time.Minute, func() bool { return leavers[1].disk.settled().size() > 2*fixedDisk })
	leavers[0].Leave()
	w.Await("the handover", time.Minute, func() bool { return w.Sections()[0].Ref != source.Ref })
	cut.Heal()
	w.Drain()
	w.holdings.checkLimits()
	if w.failed() {
		t.Fatalf("before the merge: %v", w.violation)
	}
	leavers[1].Leave()
	leavers[2].Leave()
	w.Await("the merge", time.Minute, func() bool { return len(w.Sections()) == 1 })
	w.Run(10 * time.Second)
	w.holdings.checkLimits()
	knownbug.Expect(t, "HG120", "on disk beyond what honest mail", knownbug.If(w.failed(), "%v", w.violation))
}

func TestAHostileLeadersRenewalDoesNotCostANewcomerAnotherBatch(t *testing.T) {
	t.Parallel()
	params := Small()
	params.Batch = 10 * time.Minute
	w := New(Setup{Seed: 1, Params: params, Sections: []Section{{Prefix("*"), 7}}, Anchors: 1, Latency: time.Millisecond})
	before := w.Sections()[0]
	w.Attack(attack.Usurp, firstLeader(w, before, 0))
	w.Run(15 * time.Second)
	newcomer := w.Join()
	w.Await("the renewal", 11*time.Minute, func() bool { return w.Sections()[0].Ref != before.Ref })
	if w.Sections()[0].Census != before.Census {
		t.Fatal("the hostile leader admitted the newcomer")
	}
	w.Await("the admission", time.Minute, func() bool {
		status, _ := newcomer.Status()
		return status.Stage == call.Reserve
	})
	mustPass(w, t)
}

func TestThreeHostileRenewalsDoNotCostANewcomerAnotherBatch(t *testing.T) {
	t.Parallel()
	params := Full()
	params.Batch = 10 * time.Minute
	w := New(Setup{Seed: 1, Params: params, Sections: []Section{{Prefix("*"), 25}}, Anchors: 1, Latency: time.Millisecond})
	before := w.Sections()[0]
	for ahead := range uint64(3) {
		if n := firstLeader(w, before, ahead); !n.hostile {
			w.Attack(attack.Usurp, n)
		}
	}
	w.Run(15 * time.Second)
	w.Join()
	awaitGeneration(w, before.Generation+3, 12*time.Minute)
	if w.failed() {
		t.Fatal(w.violation)
	}
	admitted := w.runUntil(2*time.Minute, func() bool { return w.Sections()[0].Census != before.Census })
	knownbug.Expect(t, "SD4", "not admitted", knownbug.If(!admitted, "the newcomer was not admitted in two more minutes"))
}
