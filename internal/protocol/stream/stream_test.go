package stream

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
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
	if !l.Holds(e, h.at[1]) || l.Holds(e, rival.at[2]) || l.Holds(e, rival.at[4]) || l.Totals.Bytes() != 0 {
		t.Errorf("the wrong hashes are left, or %d bytes", l.Totals.Bytes())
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
		e, _ := Open(n, kv.NewMemory()).Apply(&Update{Stream: h.stream, Evidence: Evidence{Rivals: mail.Headers(c.pair...)}}, mail.Position{})
		if e.Forked != c.forked {
			t.Errorf("%s: forked is %v", name, e.Forked)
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
		var roots [2]quorum.Hash
		for i, order := range [][]news{all, rapid.Permutation(all).Draw(t, "order")} {
			store := kv.NewMemory()
			l := Open(n, store)
			// The news is repeated until it has long moved no mark.
			quiet := 0
			l.Changed = func(_ Slot, before, after *Entry) {
				if quiet = 0; after.Head.Number < before.Head.Number || after.Released.Number < before.Released.Number {
					t.Fatal("a mark went backwards")
				}
			}
			for ; quiet <= len(order); quiet++ {
				for _, item := range order {
					l.Apply(item.update, item.attested)
				}
			}
			roots[i], _ = l.Versions.Commit()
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
			page := l.Bodies.Page(e.Slot(), e.Head, e.Released.Number, 1<<20)
			if slices.Reverse(page); !slices.EqualFunc(l.First(e, 0, 99, 1<<20), want, same) || !slices.EqualFunc(page, want, same) {
				t.Fatalf("box %d lacks bodies from %d to %d", box, e.Released.Number, e.Head.Number)
			}
			for i := range want {
				size += int64(Size(&want[i]))
			}
			if total += size; box == mail.Inbox && l.Totals.Mailbox(h.stream.Recipient) != size {
				t.Fatalf("a mailbox of %d bytes counts as %d", size, l.Totals.Mailbox(h.stream.Recipient))
			}
		}
	}
	if l.Totals.Bytes() != total {
		t.Fatalf("%d bytes count as %d", total, l.Totals.Bytes())
	}
}

func TestAnOutboxHoldsNoMoreThanItsRecordCan(t *testing.T) {
	n := network()
	h := write(n, 1, strings.Repeat("a", MaxRun+1))
	l := Open(n, kv.NewMemory())
	l.Apply(h.update(mail.Outbox, 0, MaxRun), mail.Position{})
	e, err := l.Apply(h.update(mail.Outbox, MaxRun, MaxRun+1), mail.Position{})
	if _, ok := ParseRecord(KeyOf(e.Slot()), e.Record().value()); !ok || !errors.Is(err, mail.ErrWindowFull) {
		t.Errorf("a message too many got %v, and the record of %d cannot be read: %v", err, e.Held(), !ok)
	}
}
