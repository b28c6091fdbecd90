package stream

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// history is one branch of a stream. Its slices are indexed by number, and by number less one for messages.
type history struct {
	net       *chain.Network
	recipient *quorum.Secret
	stream    mail.Stream
	messages  []mail.Message
	at        []mail.Position
}

func network() *chain.Network { return chaintest.New(chaintest.Config{}).Network }

// write signs a message for each byte of a text, so texts that start alike share their first messages.
func write(n *chain.Network, name byte, text string) *history {
	sender := quorum.NewSecret([32]byte{name})
	h := &history{net: n, recipient: quorum.NewSecret([32]byte{name, 1}), at: []mail.Position{{}}}
	h.stream = mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(h.recipient.Public())}
	for i := range len(text) {
		m, position := mail.NewMessage(n, sender, h.stream, h.at[i], []byte(text[:i+1]))
		h.messages, h.at = append(h.messages, m), append(h.at, position)
	}
	return h
}

func (h *history) update(box mail.Box, after, last int) *Update {
	return &Update{Box: box, Stream: h.stream, Messages: slices.Clone(h.messages[after:last])}
}

func (h *history) acked(u *Update, position mail.Position) *Update {
	ack := mail.NewAck(h.net, h.recipient, h.stream, position)
	u.Ack = &ack
	return u
}

func marks(t *testing.T, e *Entry, released, head mail.Position) {
	t.Helper()
	if e.Released != released || e.Head != head {
		t.Errorf("the box holds %d to %d, or another branch than %d to %d", e.Released.Number, e.Head.Number, released.Number, head.Number)
	}
}

func TestAnOutboxRefuses(t *testing.T) {
	n := network()
	h, rival, other := write(n, 1, "abcd"), write(n, 1, "axcd"), write(n, 2, "abc")
	forged := h.update(mail.Outbox, 2, 3)
	forged.Messages[0].Signature[0]++
	for name, c := range map[string]struct {
		update *Update
		want   error
	}{
		"nothing for a resend":  {h.update(mail.Outbox, 0, 2), nil},
		"a gap":                 {h.update(mail.Outbox, 3, 4), mail.ErrGap},
		"a reused number":       {rival.update(mail.Outbox, 1, 2), mail.ErrConflict},
		"a rival's next":        {rival.update(mail.Outbox, 2, 3), mail.ErrConflict},
		"a forgery":             {forged, mail.ErrSignature},
		"another stream's next": {&Update{Stream: h.stream, Messages: other.messages[2:]}, mail.ErrSignature},
	} {
		t.Run(name, func(t *testing.T) {
			l := Open(n, kv.NewMemory())
			l.Apply(h.update(mail.Outbox, 0, 2), mail.Position{})
			if _, err := l.Apply(c.update, mail.Position{}); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
			marks(t, l.Get(mail.Outbox, h.stream), h.at[0], h.at[2])
		})
	}
}

func TestAReceiptLeavesHashesAndEndsADeadBranch(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcd"), write(n, 1, "axcd")
	l := Open(n, kv.NewMemory())
	l.Apply(rival.update(mail.Outbox, 0, 4), mail.Position{})
	e, _ := l.Apply(&Update{Stream: h.stream}, h.at[1])
	marks(t, e, h.at[1], rival.at[4])
	e, _ = l.Apply(&Update{Stream: h.stream}, h.at[3])
	marks(t, e, h.at[3], h.at[3])
	if !l.Holds(e, h.at[1]) || l.Holds(e, rival.at[2]) || l.Holds(e, rival.at[4]) || l.Bytes() != 0 {
		t.Errorf("the wrong hashes are left, or %d bytes", l.Bytes())
	}
}

func TestOnlyTheSenderCanForkAnOutbox(t *testing.T) {
	n := network()
	h, rival, other := write(n, 1, "abc"), write(n, 1, "axc"), write(n, 2, "ax")
	unsigned := rival.messages[1]
	unsigned.Signature = h.messages[1].Signature
	for name, c := range map[string]struct {
		pair   []mail.Message
		forked bool
	}{
		"two for one number":       {[]mail.Message{h.messages[1], rival.messages[1]}, true},
		"one and a rival's next":   {[]mail.Message{h.messages[1], rival.messages[2]}, true},
		"the same twice":           {[]mail.Message{h.messages[1], h.messages[1]}, false},
		"two in a row":             {h.messages[:2], false},
		"one that it did not sign": {[]mail.Message{h.messages[1], unsigned}, false},
		"one of another stream":    {[]mail.Message{h.messages[1], other.messages[1]}, false},
	} {
		e, _ := Open(n, kv.NewMemory()).Apply(&Update{Stream: h.stream, Evidence: Evidence{Rivals: c.pair}}, mail.Position{})
		if e.Forked != c.forked {
			t.Errorf("%s: forked is %v", name, e.Forked)
		}
	}
}

func TestReconcile(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcde"), write(n, 1, "axcde")
	for name, c := range map[string]struct {
		released       int
		theirs         []mail.Message
		parted, forked bool
	}{
		"the same chain":             {0, h.messages, false, false},
		"a rival":                    {0, rival.messages, true, true},
		"only a rival's later part":  {0, rival.messages[3:], true, true},
		"beyond what is held":        {0, rival.messages[4:], false, false},
		"a rival that a receipt met": {2, rival.messages, true, false},
	} {
		l := Open(n, kv.NewMemory())
		l.Apply(h.update(mail.Outbox, 0, 3), mail.Position{})
		e, _ := l.Apply(&Update{Stream: h.stream}, h.at[c.released])
		if parted, forked := l.Reconcile(e, c.theirs), l.Get(mail.Outbox, h.stream).Forked; parted != c.parted || forked != c.forked {
			t.Errorf("%s: parted is %v and forked is %v", name, parted, forked)
		}
	}
}

func TestAnInboxTakesOnlyTheCertifiedChain(t *testing.T) {
	n := network()
	h, rival := write(n, 1, "abcd"), write(n, 1, "axcd")
	stranger := *h
	stranger.recipient = quorum.NewSecret([32]byte{9})
	for name, c := range map[string]struct {
		update                    *Update
		certified, released, head int
	}{
		"all of it":                       {h.update(mail.Inbox, 0, 4), 4, 0, 4},
		"no more than is certified":       {h.update(mail.Inbox, 0, 4), 2, 0, 2},
		"nothing uncertified":             {h.update(mail.Inbox, 0, 4), 0, 0, 0},
		"nothing across a gap":            {h.update(mail.Inbox, 1, 4), 4, 0, 0},
		"no rival":                        {rival.update(mail.Inbox, 0, 4), 4, 0, 0},
		"a gap that was acknowledged":     {h.acked(h.update(mail.Inbox, 2, 4), h.at[2]), 4, 2, 4},
		"no gap that a stranger excuses":  {stranger.acked(h.update(mail.Inbox, 2, 4), h.at[2]), 4, 0, 0},
		"no gap excused on a dead branch": {h.acked(h.update(mail.Inbox, 2, 4), rival.at[2]), 4, 0, 0},
		"no release beyond its head":      {h.acked(h.update(mail.Inbox, 0, 2), h.at[4]), 2, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			e, _ := Open(n, kv.NewMemory()).Apply(c.update, h.at[c.certified])
			marks(t, e, h.at[c.released], h.at[c.head])
		})
	}
}

func TestStagedPagesCountOnlyOnceAllAreThere(t *testing.T) {
	n := network()
	h, l := write(n, 1, "abcdef"), Open(n, kv.NewMemory())
	low := l.Stage(h.update(mail.Inbox, 4, 6), h.at[6])
	low = l.Stage(h.update(mail.Inbox, 2, 4), low)
	if _, err := l.Apply(h.update(mail.Inbox, 0, 0), h.at[6]); low != h.at[2] || !errors.Is(err, mail.ErrGap) || l.Bytes() != 0 {
		t.Fatalf("staged down to %d, with %d bytes: %v", low.Number, l.Bytes(), err)
	}
	e, _ := l.Apply(h.update(mail.Inbox, 0, 2), h.at[6])
	marks(t, e, h.at[0], h.at[6])
}

// news is an update with the far end's word that comes with it.
type news struct {
	update   *Update
	attested mail.Position
}

// Members get the same news in any order, with gaps that are filled later, and must end up alike.
func TestLedgersConvergeInAnyOrder(t *testing.T) {
	n := network()
	histories := []*history{write(n, 1, "abcdefgh"), write(n, 2, "abcdefgh")}
	draw := rapid.Custom(func(t *rapid.T) news {
		h, box := rapid.SampledFrom(histories).Draw(t, "stream"), mail.Box(rapid.IntRange(0, 1).Draw(t, "box"))
		last := rapid.IntRange(0, len(h.messages)).Draw(t, "last")
		u := h.update(box, rapid.IntRange(0, last).Draw(t, "after"), last)
		release := h.at[rapid.IntRange(0, last).Draw(t, "release")]
		if box == mail.Outbox {
			return news{u, release}
		}
		return news{h.acked(u, release), h.at[last]}
	})
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(draw, 1, 12).Draw(t, "news")
		var roots [2]Subtree
		for i, order := range [][]news{all, rapid.Permutation(all).Draw(t, "order")} {
			store := kv.NewMemory()
			l := Open(n, store)
			changed := true
			l.Changed = func(_ Slot, before, after *Entry) {
				if changed = true; after.Head.Number < before.Head.Number || after.Released.Number < before.Released.Number {
					t.Fatal("a mark went backwards")
				}
			}
			for changed {
				changed = false
				for _, item := range order {
					l.Apply(item.update, item.attested)
				}
			}
			roots[i] = l.Subtree(address.Prefix{})
			audit(t, l, histories)
			audit(t, Open(n, store), histories)
		}
		if roots[0] != roots[1] {
			t.Fatal("the ledgers differ")
		}
	})
}

// audit checks that every box has the bodies between its marks, and that the totals count just those.
func audit(t *rapid.T, l *Ledger, histories []*history) {
	var total int64
	for _, h := range histories {
		for _, box := range []mail.Box{mail.Outbox, mail.Inbox} {
			e := l.Get(box, h.stream)
			want, size := h.messages[e.Released.Number:e.Head.Number], int64(0)
			same := func(a, b mail.Message) bool { return a.Position(h.net) == b.Position(h.net) }
			if !slices.EqualFunc(l.First(e, 0, 99, 1<<20), want, same) || !slices.EqualFunc(l.Last(e, 0, 99, 1<<20), want, same) {
				t.Fatalf("box %d lacks bodies from %d to %d", box, e.Released.Number, e.Head.Number)
			}
			for i := range want {
				size += int64(Size(&want[i]))
			}
			if total += size; box == mail.Inbox && l.Mailbox(h.stream.Recipient) != size {
				t.Fatalf("a mailbox of %d bytes counts as %d", size, l.Mailbox(h.stream.Recipient))
			}
		}
	}
	if l.Bytes() != total {
		t.Fatalf("%d bytes count as %d", total, l.Bytes())
	}
}

// naiveHash is the tree's definition, with no cache and no store.
func naiveHash(boxes map[Slot]Summary, p address.Prefix) quorum.Hash {
	var slots []Slot
	for slot := range boxes {
		if p.Contains(slot) {
			slots = append(slots, slot)
		}
	}
	if len(slots) == 0 {
		return quorum.Hash{}
	}
	if len(slots) > leafBoxes {
		left, right := naiveHash(boxes, p.Child(0)), naiveHash(boxes, p.Child(1))
		return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
	}
	slices.SortFunc(slots, func(a, b Slot) int { return slices.Compare(a[:], b[:]) })
	data := []byte{0}
	for _, slot := range slots {
		summary := boxes[slot]
		data = wire.Join(data, &summary)
	}
	return sha256.Sum256(data)
}

func TestTheTreeMatchesANaiveOneAndListsEveryBox(t *testing.T) {
	n := network()
	prefixes := rapid.Custom(func(t *rapid.T) address.Prefix {
		return address.Address{rapid.Byte().Draw(t, "bits")}.Prefix(rapid.IntRange(0, 4).Draw(t, "length"))
	})
	rapid.Check(t, func(t *rapid.T) {
		l, boxes := Open(n, kv.NewMemory()), map[Slot]Summary{}
		t.Repeat(map[string]func(*rapid.T){
			// An outbox moves on a receipt alone, and one sender's boxes share the first 32 bits of their slots.
			"receipts": func(t *rapid.T) {
				sender, first := quorum.PublicKey{byte(rapid.IntRange(0, 7).Draw(t, "sender"))}, rapid.Byte().Draw(t, "first")
				for i := range byte(rapid.IntRange(1, 20).Draw(t, "streams")) {
					s := mail.Stream{Sender: sender, Nonce: [8]byte{first + i}}
					e, _ := l.Apply(&Update{Stream: s}, mail.Position{Number: l.Get(mail.Outbox, s).Head.Number + 1})
					boxes[e.Slot()] = e.Summary
				}
			},
			"drop": func(t *rapid.T) {
				keep := prefixes.Draw(t, "keep")
				for !l.Drop(keep) {
				}
				for slot := range boxes {
					if !keep.Contains(slot) {
						delete(boxes, slot)
					}
				}
			},
			"compare": func(t *rapid.T) {
				if p := prefixes.Draw(t, "prefix"); l.Subtree(p).Hash != naiveHash(boxes, p) {
					t.Fatalf("the hashes under %v differ", p)
				}
			},
		})
		for todo := []address.Prefix{{}}; len(todo) > 0; todo = todo[1:] {
			cut, listed := l.Expand(todo[0], 0)
			for _, subtree := range cut {
				todo = append(todo, subtree.Prefix)
			}
			for _, summary := range listed {
				if boxes[summary.Slot()] != summary {
					t.Fatal("a box is listed twice, or wrongly")
				}
				delete(boxes, summary.Slot())
			}
		}
		if len(boxes) > 0 {
			t.Fatalf("%d boxes are not listed", len(boxes))
		}
	})
}

func TestALeafThatCannotBeDividedIsListedInPages(t *testing.T) {
	store := kv.NewMemory()
	for i := range uint64(MaxListed + 1) {
		slot := Slot{30: byte(i >> 8), 31: byte(i)}
		store.Put(entryKey(slot), wire.Encode(&Entry{Summary: Summary{Head: mail.Position{Number: i}}}))
	}
	l, leaf := Open(network(), store), Slot{}.Prefix(address.MaxLen)
	_, first := l.Expand(leaf, 0)
	if _, rest := l.Expand(leaf, len(first)); len(first) != MaxListed || len(rest) != 1 || rest[0].Head.Number != MaxListed {
		t.Errorf("the pages have %d and %d boxes", len(first), len(rest))
	}
}
