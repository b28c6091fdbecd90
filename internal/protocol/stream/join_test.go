package stream

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (h *history) record(box mail.Box, released, head int) *Record {
	r := &Record{Summary: Summary{Box: box, Stream: h.stream, Head: h.at[head], Released: h.at[released]}}
	if box == mail.Inbox && released > 0 {
		r.Ack = new(mail.NewAck(h.net, h.recipient, h.stream, r.Released))
	}
	return r
}

// stage gives a ledger a record's bodies, two at a time, as a copy would.
func (h *history) stage(t interface{ Fatal(...any) }, l *Ledger, r *Record) *Record {
	for {
		at, err := l.Records.Lacks(r, r.Head, true)
		if err != nil {
			t.Fatal(err)
		}
		if at.Number == 0 {
			return r
		}
		page := slices.Clone(h.messages[max(at.Number, 2)-2 : at.Number])
		slices.Reverse(page)
		l.Stage(r, at, page)
	}
}

func TestWhatTwoOutboxesJoinTo(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcde"), write(n, 1, "axcde")
	for name, c := range map[string]struct {
		theirs   *history
		released int
		head     mail.Position
		forked   bool
	}{
		"the same chain":             {h, 0, h.at[5], false},
		"a rival":                    {rival, 0, h.at[3], true},
		"a rival that a receipt met": {rival, 2, h.at[3], false},
	} {
		l := Open(n, kv.NewMemory())
		joined := l.Records.Join(h.stage(t, l, h.record(mail.Outbox, c.released, 3)), c.theirs.stage(t, l, c.theirs.record(mail.Outbox, 0, 5)))
		if joined.Head != c.head || joined.Forked != c.forked {
			t.Errorf("%s: the head is %d and forked is %v", name, joined.Head.Number, joined.Forked)
		}
		if evidence := l.Records.Evidence(joined.Slot(), mail.Position{}, true); Rivals(n, h.stream, evidence.Rivals) != c.forked {
			t.Errorf("%s: there are %d rivals", name, len(evidence.Rivals))
		}
	}
}

// certified marks all of an outbox's record so.
func certified(r *Record) *Record {
	r.Certified = r.Head
	return r
}

func TestWhatIsCertifiedOutlivesARivalAndAFork(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcde"), write(n, 1, "axcde")
	for _, forked := range []bool{false, true} {
		l := Open(n, kv.NewMemory())
		theirs := rival.stage(t, l, rival.record(mail.Outbox, 0, 5))
		theirs.Forked = forked
		joined := l.Records.Join(theirs, h.stage(t, l, certified(h.record(mail.Outbox, 0, 3))))
		l.Set(joined.Slot(), joined)
		e := l.Void(l.Get(mail.Outbox, h.stream))
		if marks(t, e, h.at[0], h.at[3]); e.Certified != h.at[3] || e.Forked != forked {
			t.Errorf("the box is %+v", e.Summary)
		}
	}
}

func TestARecordDoesNotCoverWhatItLoses(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcde"), write(n, 1, "axcde")
	l := Open(n, kv.NewMemory())
	for name, pair := range map[string][2]*Record{
		"an outbox's message":    {h.record(mail.Outbox, 0, 2), h.record(mail.Outbox, 0, 3)},
		"a receipt":              {h.record(mail.Outbox, 0, 5), h.record(mail.Outbox, 1, 3)},
		"a branch, for a longer": {rival.stage(t, l, rival.record(mail.Outbox, 1, 5)), h.record(mail.Outbox, 0, 3)},
		"a certified mark":       {h.record(mail.Outbox, 0, 5), certified(h.record(mail.Outbox, 0, 3))},
		"a mark, for a fork":     {{Summary: Summary{Stream: h.stream, Forked: true}}, certified(h.record(mail.Outbox, 0, 3))},
		"an inbox's message":     {h.record(mail.Inbox, 2, 2), h.record(mail.Inbox, 0, 3)},
		"an acknowledgement":     {h.record(mail.Inbox, 0, 5), h.record(mail.Inbox, 2, 3)},
		"the whole box":          {new(Record), h.record(mail.Inbox, 3, 3)},
		"the closing of a fork":  {h.record(mail.Outbox, 0, 5), {Summary: Summary{Stream: h.stream, Forked: true}}},
	} {
		h.stage(t, l, h.record(pair[1].Box, 0, 5))
		if l.Records.Covers(pair[0], pair[1]) {
			t.Errorf("%s may be lost", name)
		}
	}
}

func TestARecordsReleaseMustLieOnItsChain(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcde"), write(n, 1, "axcde")
	for _, held := range []int{0, 5} {
		l := Open(n, kv.NewMemory())
		l.Apply(h.update(mail.Inbox, 0, held), h.at[held])
		h.stage(t, l, h.record(mail.Inbox, 0, 5))
		r := h.record(mail.Inbox, 0, 5)
		r.Released = rival.at[3]
		if _, err := l.Records.Lacks(r, r.Head, false); err == nil {
			t.Errorf("with %d held, an acknowledgement of another branch counts", held)
		}
	}
}

// Whatever a sender and a captured section have signed, any copies of a box have a join that
// covers each. A ledger can be set to any of them, and goes on serving those that it has held.
func TestAnyRecordsHaveAJoinThatCoversThem(t *testing.T) {
	n := network()
	branches := []*history{write(n, 1, "abcdef"), write(n, 1, "axcdef"), write(n, 1, "abcxef"), write(n, 1, "xbcdef")}
	rapid.Check(t, func(t *rapid.T) {
		store, box := kv.NewMemory(), mail.Box(rapid.IntRange(0, 1).Draw(t, "box"))
		l := Open(n, store)
		l.Versions.Retain(rapid.Bool().Draw(t, "sealed"))
		var records []*Record
		for range rapid.IntRange(1, 5).Draw(t, "records") {
			h, head := rapid.SampledFrom(branches).Draw(t, "branch"), rapid.IntRange(1, 6).Draw(t, "head")
			r := h.stage(t, l, h.record(box, rapid.IntRange(0, head).Draw(t, "released"), head))
			if mark := rapid.IntRange(0, head).Draw(t, "certified"); box == mail.Outbox && r.holdsNumber(uint64(mark)) {
				r.Certified = h.at[mark]
			}
			if records = append(records, r); rapid.Bool().Draw(t, "set") {
				l.Set(r.Slot(), r)
				checkBox(t, Open(n, store), r)
			}
		}
		joined := l.Records.Join(records...)
		if l.Records.Strays(joined) {
			t.Fatalf("%+v has a mark that is not on its chain", joined.Summary)
		}
		l.Set(joined.Slot(), joined)
		checkBox(t, Open(n, store), joined)
		for _, r := range records {
			if at, err := l.Records.Lacks(r, r.Head, true); at.Number > 0 || err != nil || !l.Records.Covers(joined, r) {
				t.Fatalf("%+v does not cover %+v, or that lacks body %d: %v", joined.Summary, r.Summary, at.Number, err)
			}
		}
	})
}

func checkBox(t *rapid.T, l *Ledger, r *Record) {
	e, size := l.Get(r.Box, r.Stream), int64(0)
	at := r.Released
	for _, m := range l.First(e, 0, 99, 1<<20) {
		if m.After != at {
			t.Fatalf("the box's chain breaks at %d", at.Number)
		}
		at, size = m.Position(l.net), size+int64(Size(&m))
	}
	parsed, ok := ParseRecord(KeyOf(r.Slot()), wire.Encode(r))
	if !ok || parsed.Summary != r.Summary || e.Summary != r.Summary || at != r.Head || l.Totals.Bytes() != size {
		t.Fatalf("the box is %+v with %d bytes, and should be %+v with %d", e.Summary, l.Totals.Bytes(), r.Summary, size)
	}
}

func sweep(l *Ledger, keep ...quorum.Hash) {
	for cursor := l.Versions.Sweep(keep, nil); cursor != nil; {
		cursor = l.Versions.Sweep(keep, cursor)
	}
}

func TestATreesBodiesOutliveTheirReleaseUntilASweepWithoutIt(t *testing.T) {
	n, store := network(), kv.NewMemory()
	h, l := write(n, 1, "abcd"), Open(n, store)
	l.Apply(h.update(mail.Inbox, 0, 2), h.at[2])
	root, _ := l.Versions.Commit()
	l = Open(n, store)
	l.Apply(h.acked(h.update(mail.Inbox, 2, 4), h.at[1]), h.at[4])
	l.Apply(h.acked(h.update(mail.Inbox, 4, 4), h.at[4]), mail.Position{})
	slot := SlotOf(mail.Inbox, h.stream)
	if sweep(l, root); len(l.Bodies.Page(slot, h.at[2], 0, 1<<20)) != 2 || len(l.Bodies.Page(slot, h.at[4], 0, 1<<20)) != 0 {
		t.Error("the committed bodies should stay, and only those")
	}
	later, _ := Open(n, store).Versions.Commit()
	l = Open(n, store)
	sweep(l)
	if _, err := l.Versions.Trees().Get(root, KeyOf(slot)); err == nil || later == root || len(l.Bodies.Page(slot, h.at[2], 0, 1<<20)) > 0 {
		t.Error("the old version has stayed")
	}
}

func TestDroppedBoxesLeaveTheTree(t *testing.T) {
	n := network()
	l, kept, keep := Open(n, kv.NewMemory()), Open(n, kv.NewMemory()), address.Address{}.Prefix(1)
	for i := range 3 * batch {
		u := &Update{Stream: mail.Stream{Sender: quorum.PublicKey{byte(i)}, Nonce: [8]byte{byte(i >> 8)}}}
		if l.Apply(u, mail.Position{Number: 1}); keep.Contains(u.Slot()) {
			kept.Apply(u, mail.Position{Number: 1})
		}
	}
	l.Versions.Commit()
	for !l.Drop(keep) {
	}
	got, _ := l.Versions.Commit()
	if want, _ := kept.Versions.Commit(); got != want {
		t.Error("the tree is not that of the boxes which were kept")
	}
}

func TestTwoCopiesOfAnInboxStoreItsBodiesOnce(t *testing.T) {
	n, store := network(), kv.NewMemory()
	h, l := write(n, 1, "a"), Open(n, store)
	for range 2 {
		l.Stage(h.record(mail.Inbox, 0, 1), h.at[1], h.messages)
	}
	if _, twice := store.Get(keptKey(SlotOf(mail.Inbox, h.stream), keptBody, h.at[1])); twice {
		t.Error("the second copy has kept a body aside")
	}
}

// A sealed member stages the bodies of a report, and the same mail then arrives in the usual way.
func TestABodyThatWasKeptAsideIsStoredOnceWhenItArrives(t *testing.T) {
	for _, sealed := range []bool{true, false} {
		n, store := network(), kv.NewMemory()
		h, l := write(n, 1, "a"), Open(n, store)
		slot := SlotOf(mail.Inbox, h.stream)
		l.Versions.Retain(true)
		h.stage(t, l, h.record(mail.Inbox, 0, 1))
		l.Versions.Retain(sealed)
		l.Apply(h.update(mail.Inbox, 0, 1), h.at[1])
		if _, twice := store.Get(keptKey(slot, keptBody, h.at[1])); twice || len(l.Bodies.Page(slot, h.at[1], 0, 1)) != 1 {
			t.Errorf("sealed %v: it is not stored exactly once", sealed)
		}
	}
}

// Seed 6457: no sweep would drop the second copy for as long as the mail stayed unread.
func TestABodyThatWasKeptAsideBeforeARestartIsStoredOnce(t *testing.T) {
	n, store := network(), kv.NewMemory()
	h, l := write(n, 1, "a"), Open(n, store)
	slot := SlotOf(mail.Inbox, h.stream)
	l.Versions.Retain(true)
	h.stage(t, l, h.record(mail.Inbox, 0, 1))
	l = Open(n, store)
	l.Apply(h.update(mail.Inbox, 0, 1), h.at[1])
	if _, twice := store.Get(keptKey(slot, keptBody, h.at[1])); twice || len(l.Bodies.Page(slot, h.at[1], 0, 1)) != 1 {
		t.Error("it is not stored exactly once")
	}
}

// Seed 4336: the closing state lacks a release that this member has made.
func TestABodyThatAHandoverBringsBackIsStoredOnce(t *testing.T) {
	n, store := network(), kv.NewMemory()
	h, l := write(n, 1, "a"), Open(n, store)
	slot := SlotOf(mail.Inbox, h.stream)
	l.Apply(h.update(mail.Inbox, 0, 1), h.at[1])
	l.Versions.Retain(true)
	l.Apply(h.acked(h.update(mail.Inbox, 1, 1), h.at[1]), mail.Position{})
	l.Set(slot, h.record(mail.Inbox, 0, 1))
	if _, twice := store.Get(keptKey(slot, keptBody, h.at[1])); twice || len(l.Bodies.Page(slot, h.at[1], 0, 1)) != 1 {
		t.Error("it is not stored exactly once")
	}
}
