package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// chainOf signs texts in a stream of Alice's, after some messages. Their ranks rise from one, unless that is 0.
func (w *world) chainOf(nonce byte, rank uint64, before []mail.Message, texts ...string) []mail.Message {
	messages := slices.Clone(before)
	for i, text := range texts {
		m := mail.Message{Stream: streamOf(client.IdentityOf(alice()), nonce), Payload: []byte(text)}
		if len(messages) > 0 {
			m.After = messages[len(messages)-1].Position(w.chain.Network)
		}
		if rank > 0 {
			m.Rank = rank + uint64(i)*mail.RankStep
		}
		m.Sign(w.chain.Network, alice())
		messages = append(messages, m)
	}
	return messages
}

// hold has the section hold a chain's messages after one number and up to another, in a sequel unless the first is 0.
func (w *world) hold(messages []mail.Message, after, upTo int) {
	if upTo == after {
		return
	}
	name := messages[0].Stream.Sequel(messages[after].After)
	w.do(func() {
		if w.boxes[name] == nil {
			w.boxes[name] = new(box)
		}
		b := w.boxes[name]
		b.messages, b.positions, b.delivered = name.Renumber(messages[:upTo]), nil, upTo-after
		for _, m := range b.messages {
			b.positions = append(b.positions, m.Position(w.chain.Network))
		}
	})
}

// marked drains a client, acknowledges all, and demands some texts with their marks.
func (w *world) marked(c *client.Client, want ...string) {
	w.Helper()
	var got []string
	for letter, err := range c.Drain(w.within(time.Minute)) {
		if err == nil {
			err = c.AckInStream(letter)
		}
		if err != nil {
			w.Fatalf("after %q: %v", got, err)
		}
		text := string(letter.Payload)
		if letter.Lost > 0 {
			text += fmt.Sprintf(" after %d lost", letter.Lost)
		}
		if letter.Late {
			text += " late"
		}
		if letter.Missed > 0 {
			text += " after missed"
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		w.Errorf("the reader gets %q, want %q", got, want)
	}
	if err := c.Flush(w.within(time.Minute)); err != nil {
		w.Fatal(err)
	}
	w.do(func() {
		for name, b := range w.boxes {
			if !name.IsRule() && int(b.released()) != b.delivered {
				w.Errorf("after %d, only %d of %d messages are acknowledged", name.Base.Number, b.released(), b.delivered)
			}
		}
	})
}

// readers returns what gives Bob's client, which is a new one on the same directory each time if it restarts.
func (w *world) readers(restarts bool) func() *client.Client {
	config := client.Config{Secret: bob(), Dir: w.TempDir()}
	c := w.open(config)
	return func() *client.Client {
		if restarts {
			_ = c.Close()
			c = w.open(config)
		}
		return c
	}
}

// The section passes over the letters up to the fourth of six. Before that the reader has had any number of them, and
// afterwards any number come back.
func TestAReaderIsToldOfAGapAndOfLateMail(t *testing.T) {
	const base, all = 4, 6
	texts := func(after, upTo int, mark string) (list []string) {
		for number := after + 1; number <= upTo; number++ {
			list = append(list, strconv.Itoa(number)+mark)
		}
		return list
	}
	for had := range all {
		for back := had; back <= all; back++ {
			t.Run(fmt.Sprintf("%d read, %d back", had, back), func(t *testing.T) {
				inWorld(t, func(w *world) {
					reader, messages := w.readers(back%2 == 0), w.chainOf(1, mail.RankAt(time.Now()), nil, texts(0, all, "")...)
					w.hold(messages, 0, had)
					w.marked(reader(), texts(0, had, "")...)
					w.hold(messages, base, all)
					behind := texts(max(had, base), all, "")
					if had < base {
						behind[0] += fmt.Sprintf(" after %d lost", base-had)
					}
					w.marked(reader(), behind...)
					w.hold(messages, 0, back)
					w.marked(reader(), texts(had, min(back, base), " late")...)
					w.marked(reader())
				})
			})
		}
	}
}

func TestMailThatReturnsBeforeItsReaderIsInOrder(t *testing.T) {
	for name, ranks := range map[string][2]uint64{"rising ranks": {1 << 20, 1 << 21}, "none": {}, "falling": {1 << 21, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				messages := w.chainOf(1, ranks[1], w.chainOf(1, ranks[0], nil, "1", "2", "3", "4", "5"), "6", "7", "8")
				w.hold(messages, 7, 8)
				w.hold(messages, 5, 7)
				w.hold(messages, 0, 6)
				w.marked(w.readers(false)(), "1", "2", "3", "4", "5", "6", "7", "8")
			})
		})
	}
}

func TestAFileThatAGapHasDividedArrivesWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		content := bytes.Repeat([]byte("file"), mail.PartSize)
		w.arrives(w.postFile(w.connected(client.Config{Secret: alice()}), mail.Envelope{}, content))
		var messages []mail.Message
		w.do(func() {
			for _, b := range w.boxes {
				messages = b.messages
			}
		})
		w.hold(messages, 2, len(messages))
		w.hold(messages, 0, 3)
		w.marked(w.readers(false)(), string(content))
	})
}

func TestMailOfAnEarlierStreamThatReturnsIsLate(t *testing.T) {
	inWorld(t, func(w *world) {
		reader, now := w.readers(true), time.Now()
		w.hold(w.chainOf(1, mail.RankAt(now), nil, "4"), 0, 1)
		w.marked(reader(), "4")
		w.hold(w.chainOf(2, mail.RankAt(now.Add(-time.Hour)), nil, "1", "2"), 0, 2)
		w.hold(w.chainOf(3, mail.RankAt(now.Add(-time.Second)), nil, "another client's"), 0, 1)
		w.marked(reader(), "1 late", "2 late", "another client's")
	})
}

// The second stream has asked for its rank, which is therefore only just above the first's.
func TestMailThatReturnsAfterARestoreIsLate(t *testing.T) {
	inWorld(t, func(w *world) {
		reader, now := w.readers(true), time.Now()
		rank := mail.RankAt(now.Add(-time.Minute))
		for _, n := range w.members(bob()) {
			w.do(func() {
				n.conduct = altering(func(e call.Mail) call.Event { return call.Mail{Runs: e.Runs, Restored: now} })
			})
		}
		w.hold(w.chainOf(1, rank+5, nil, "2"), 0, 1)
		w.marked(reader(), "2")
		w.hold(w.chainOf(2, rank, nil, "1"), 0, 1)
		w.marked(reader(), "1 late")
	})
}

// The restored section has the start of a stream that has been read further. Each drain is a new client's.
func TestADrainDropsReadMailThatARestoreHasBroughtBack(t *testing.T) {
	inWorld(t, func(w *world) {
		reader, messages := w.readers(true), w.chainOf(1, 0, nil, "1", "2", "3")
		w.hold(messages, 0, 3)
		w.marked(reader(), "1", "2", "3")
		w.do(func() { delete(w.boxes, messages[0].Stream) })
		w.hold(messages, 0, 2)
		w.marked(reader())
	})
}

// The sender saves a message while its section is down, and then restarts.
func TestASenderRanksItsMailAboveWhatIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		var told reports
		config := client.Config{Secret: alice(), Dir: w.TempDir(), RolledBack: told.add}
		c, restore := w.rolledBackSender(config)
		members, lost := w.members(alice()), w.boxes
		for _, dead := range []bool{true, false} {
			_ = c.Close()
			for _, n := range members {
				w.do(func() { n.dead = dead })
			}
			if c = w.open(config); dead {
				w.send(c, "4")
				restore()
			}
		}
		time.Sleep(time.Minute)
		told.expect(w, "messages 2 to 3 ")
		w.do(func() {
			for name, b := range lost {
				w.boxes[name] = b
			}
		})
		w.mailboxHas("1", "2", "3", "4")
	})
}

func TestASenderHearsOnceOfAGapAtItsRecipient(t *testing.T) {
	inWorld(t, func(w *world) {
		var told reports
		c, _ := w.rolledBackSender(client.Config{Secret: alice(), RolledBack: told.add})
		withGap := altering(func(e call.Delivered) call.Event {
			w.do(func() {
				key, claim := w.chain.Head(e.Attestation.Stream.Recipient), e.Attestation.Claim
				claim.Gap = mail.Gap{First: 2, Last: 3}
				e.Attestation = w.attest(key, key.Roster.Quorum(), claim)
			})
			return e
		})
		for _, n := range w.members(alice()) {
			w.do(func() { n.conduct = withGap })
		}
		w.arrives(w.send(c, "4"))
		w.arrives(w.send(c, "5"))
		told.expect(w, "the recipient's section has been rolled back: messages 2 to 3")
	})
}

// The reader has had five letters. The section then records rivals of them from some number on, up to any length.
func TestAReaderGoesOnInTheRecordedChain(t *testing.T) {
	for variant := range 5 * 7 {
		shared, length := variant%5, variant/5+1
		if length <= shared {
			continue
		}
		t.Run(fmt.Sprintf("%d shared of %d", shared, length), func(t *testing.T) {
			inWorld(t, func(w *world) {
				reader, read := w.readers(length%2 == 0), w.chainOf(1, 0, nil, "1", "2", "3", "4", "5")
				w.hold(read, 0, 5)
				w.marked(reader(), "1", "2", "3", "4", "5")
				w.do(func() { delete(w.boxes, read[0].Stream) })
				rivals := []string{"a", "b", "c", "d", "e", "f", "g"}[shared:length]
				w.hold(w.chainOf(1, 0, read[:shared], rivals...), 0, length)
				w.marked(reader(), rivals...)
				w.marked(reader())
			})
		})
	}
}

func TestTheAckOfALetterDropsNoRivalOfIt(t *testing.T) {
	inWorld(t, func(w *world) {
		reader, read := w.readers(true), w.chainOf(1, 0, nil, "1", "2", "3")
		c := reader()
		var letters []client.Letter
		for _, messages := range [][]mail.Message{read, w.chainOf(1, 0, read[:1], "b", "c", "d")} {
			w.hold(messages, 0, len(messages))
			for letter, err := range c.Drain(w.within(time.Minute)) {
				if err != nil {
					w.Fatal(err)
				}
				letters = append(letters, letter)
			}
		}
		if err := c.AckInStream(letters[2]); err != nil || len(letters) != 6 {
			w.Fatalf("after %d letters: %v", len(letters), err)
		}
		w.marked(reader(), "b", "c", "d")
	})
}

// A letter has been served before a quorum had it. One flush hears that, and a second succeeds before the first ends.
func TestOverlappingFlushesReportNoRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		var told reports
		w.post("1")
		c, members := w.open(client.Config{Secret: bob(), RolledBack: told.add}), w.members(bob())
		for letter, err := range c.Drain(w.within(time.Minute)) {
			if err != nil || c.Ack(letter) != nil {
				w.Fatal(err)
			}
		}
		var first *uint64
		caughtUp := false
		for _, n := range members {
			conduct := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				r, ok := request.(call.Marks)
				if !ok || len(r.Acks) == 0 {
					honest(request, emit)
					return
				}
				var event call.Event
				w.do(func() {
					if first == nil {
						first = &r.Nonce
					}
					boxes := w.boxes
					if r.Nonce == *first && !caughtUp {
						w.boxes = nil
					}
					event = n.marks(r)
					w.boxes = boxes
				})
				emit(event)
			}
			w.do(func() { n.conduct = conduct })
		}
		flush := func() {
			if err := c.Flush(w.within(20 * time.Second)); err != nil {
				w.Error(err)
			}
		}
		var flushes sync.WaitGroup
		flushes.Go(flush)
		time.Sleep(time.Second)
		flush()
		w.do(func() { caughtUp = true })
		flushes.Wait()
		told.expect(w)
	})
}
