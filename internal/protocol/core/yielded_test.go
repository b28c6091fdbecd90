package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// yieldOutbox has the second of four sections, which is captured, ask to merge, with one outbox of so many messages in its state.
func (w *network) yieldOutbox(count, size int) (s *writer) {
	captured := w.nodes[seats : 2*seats]
	s = w.from(application("captor", 1), application("recipient", 3), "")
	status, messages := w.status(captured[0]), s.write(count, size)
	record := &stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at}}
	ask := chain.Statement{Kind: chain.Ask, Birth: chain.Millis(w.now), Children: []chain.Diff{chain.NewDiff(w.Network, status.Key.Roster, &status.Census)}}
	for _, n := range captured {
		ledger, at := stream.Open(w.Network, n.store), s.at
		for i := count - 1; i >= 0; i-- {
			at = ledger.Stage(record, at, messages[i:i+1])
		}
		ask.Roots[0], _ = ledger.Versions.Trees().Update(status.Key.Root, []merkle.Record{{Key: stream.KeyOf(record.Slot()), Value: wire.Encode(record)}})
	}
	link := w.link(captured[0], ask)
	for _, n := range captured {
		w.send(captured[0].Key, n.Key, link)
	}
	w.run(time.Minute)
	return s
}

// No member could hold so much of one outbox, and no closing state could add it. The recipient's section is down, so it stays.
func TestAnOverlongOutboxThatASiblingYieldsStopsNoHandover(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	stop(w.nodes[3*seats:])
	s := w.yieldOutbox(2*stream.MaxRun+1, 0)
	before := w.status(w.nodes[seats]) // which has split off again
	w.turn(w.nodes[seats+1], core.Leave{})
	w.run(time.Minute)
	if now, e := w.status(w.nodes[seats]), w.box(w.nodes[seats], mail.Outbox, s); w.status(w.nodes[0]).Counters.Merges == 0 || now.Ref == before.Ref || e.Head != s.at {
		t.Errorf("the section is %v under %v, and holds %d messages", now.Stage, now.Ref, e.Held())
	}
}

func TestACapturedSiblingFillsNoDiskByAMerge(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	stop(w.nodes[3*seats:])
	for _, n := range w.nodes[:seats] {
		w.startWithDisk(n, tinyDisk)
	}
	w.run(5 * time.Second)
	s := w.yieldOutbox(4*tinyDisk/mail.MaxPayload, mail.MaxPayload)
	if held := w.status(w.nodes[0]).Bytes; held > 2*tinyDisk {
		t.Fatalf("an honest member is allowed %d KiB, and holds %d", tinyDisk>>10, held>>10)
	}
	if err := w.try(w.from(application("alice", 0), application("bob", 2), "").write(1, 100)); err != nil {
		t.Errorf("the section takes no mail: %v", err)
	}
	for _, n := range w.nodes[:seats] {
		w.startWithDisk(n, 4*tinyDisk)
	}
	if w.run(time.Minute); w.box(w.nodes[0], mail.Outbox, s).Head != s.at || w.status(w.nodes[0]).Counters.Merges == 0 {
		t.Errorf("with more disk the section is %v under %v, and holds %d KiB", w.status(w.nodes[0]).Stage, w.status(w.nodes[0]).Ref, w.status(w.nodes[0]).Bytes>>10)
	}
}
