package client_test

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// takeTurns sends a message for each letter of a script, each after the receipt of the one before, and returns their texts.
// G is a client that lasts, o starts a one-off, and + is a further message of that.
func (w *world) takeTurns(lasting *client.Client, script string, from int) (texts []string) {
	var oneOff *client.Client
	for i, who := range script {
		if who == 'o' {
			oneOff = w.open(client.Config{Secret: alice()})
		}
		sender := oneOff
		if who == 'G' {
			sender = lasting
		}
		texts = append(texts, strconv.Itoa(from+i))
		w.delivered(w.send(sender, texts[i]), time.Minute)
	}
	return texts
}

func TestTurns(t *testing.T) {
	const script = "GoGoGoooGGo++G+G+"
	serving := func(keep func(*call.Run) bool) func(*node) conduct {
		return func(*node) conduct {
			return altering(func(e call.Mail) call.Event {
				return call.Mail{Runs: slices.DeleteFunc(e.Runs, func(r call.Run) bool { return !keep(&r) })}
			})
		}
	}
	var lastingStream, omittedStream atomic.Value
	for name, hostile := range map[string]func(*node) conduct{
		"Honest": func(*node) conduct { return nil },
		"MembersOmitTheOneOffs": serving(func(r *call.Run) bool {
			first := r.Messages[0]
			lastingStream.CompareAndSwap(nil, first.Stream)
			return first.Stream == lastingStream.Load()
		}),
		"MembersOmitTheLastingOne": serving(func(r *call.Run) bool {
			omittedStream.CompareAndSwap(nil, r.Messages[0].Stream)
			return r.Messages[0].Stream != omittedStream.Load()
		}),
		"MembersHideTheOneOffsFromTheSender": func(n *node) conduct {
			n.says = func(word *call.Word) bool { word.Past, word.Sent = call.Past{}, new(call.Sent); return true }
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				for _, n := range slices.Concat(w.members(alice())[:2], w.members(bob())[:2]) {
					w.do(func() { n.conduct = hostile(n) })
				}
				live, sent := w.connected(client.Config{Secret: bob()}), make(chan []string, 1)
				go func() { sent <- w.takeTurns(w.open(client.Config{Secret: alice()}), script, 1) }()
				var texts []string
				for i := range script {
					texts = append(texts, strconv.Itoa(i+1))
				}
				w.expect(first(len(script), live.Receive(w.within(5*time.Minute))), texts...)
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), <-sent...)
			})
		})
	}
	t.Run("SomeAreAcknowledged", func(t *testing.T) {
		inWorld(t, func(w *world) {
			config := client.Config{Secret: bob(), Dir: w.TempDir()}
			texts := w.takeTurns(w.open(client.Config{Secret: alice()}), script, 1)
			for i := range texts {
				reader := w.open(config)
				w.ack(reader, w.expect(reader.Drain(w.within(time.Minute)), texts[i:]...)[0])
				_ = reader.Close()
			}
		})
	})
	t.Run("TheLastingOneIsKilledBeforeItSends", func(t *testing.T) {
		inWorld(t, func(w *world) {
			config, backup := client.Config{Secret: alice(), Dir: w.TempDir()}, w.TempDir()
			lasting := w.open(config)
			texts := w.takeTurns(lasting, "Go", 1)
			w.send(lasting, "3")
			_ = lasting.Close()
			if err := os.CopyFS(backup, os.DirFS(config.Dir)); err != nil {
				w.Fatal(err)
			}
			for _, config.Dir = range []string{config.Dir, backup} { // the copy must get the receipt, and sign no later rank
				w.delivered(w.open(config).Pending()[0], time.Minute)
				w.post("later")
			}
			w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), append(texts, "3", "later", "later")...)
		})
	})
	t.Run("MoreThanAReaderHolds", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it reads over 16 MiB")
		}
		inWorld(t, func(w *world) {
			lasting, padding := w.open(client.Config{Secret: alice()}), strings.Repeat(" ", 60_000)
			var texts []string
			for turn := range 12 {
				sender := lasting
				if turn%2 == 1 {
					sender = w.open(client.Config{Secret: alice()})
				}
				var last *client.Sending
				for range 30 + 70*(1-turn%2) {
					texts = append(texts, strconv.Itoa(len(texts)))
					last = w.send(sender, texts[len(texts)-1]+padding)
				}
				w.delivered(last, time.Minute)
			}
			var read []string
			for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(10 * time.Minute)) {
				if read = append(read, strings.TrimSpace(string(letter.Payload))); err != nil || letter.Missed > 0 {
					w.Fatalf("after %d letters it has missed %d: %v", len(read), letter.Missed, err)
				}
			}
			if !slices.Equal(read, texts) {
				w.Errorf("read %v", read)
			}
		})
	})
	t.Run("BehindAFlightThatIsTooLargeToHold", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it reads over 16 MiB")
		}
		inWorld(t, func(w *world) {
			w.post("first")
			lasting, padding := w.open(client.Config{Secret: alice()}), strings.Repeat(" ", 60_000)
			var last *client.Sending
			for range 300 {
				last = w.send(lasting, padding)
			}
			w.delivered(last, time.Minute)
			w.post("one-off")
			w.delivered(w.send(lasting, "last"), time.Minute)
			read := 0
			for _, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(10 * time.Minute)) {
				if read++; err != nil {
					w.Fatal(err)
				}
			}
			if read != 303 {
				w.Errorf("a drain was complete with %d of 303 letters", read)
			}
		})
	})
	t.Run("AMessageWaitsForOneQuestionOnceTheFirstHasAsked", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.post("0")
			members, c := w.members(alice()), w.open(client.Config{Secret: alice()})
			s, err := c.Send(w.Context(), client.IdentityOf(secretIn("010")), nil)
			if err != nil {
				w.Fatal(err)
			}
			w.delivered(s, time.Minute)
			for _, text := range []string{"1", "2"} {
				w.delivered(w.send(c, text), 2*members[0].roundTrip+acceptTime+deliverTime+time.Millisecond)
			}
			w.mailboxHas("0", "1", "2")
		})
	})
}

func TestTwoClientsThatGoOnSendingAreReadInOrder(t *testing.T) {
	t.Run("ByTurns", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.takeTurns(w.open(client.Config{Secret: alice()}), "GoG+", 1)
			w.mailboxHas("1", "2", "3", "4")
		})
	})
	t.Run("WhileOneIsBusy", func(t *testing.T) {
		inWorld(t, func(w *world) {
			members, busy := w.members(alice()), w.connected(client.Config{Secret: alice(), Resend: client.Never})
			var stream atomic.Pointer[mail.Stream]
			w.do(func() {
				members[0].conduct = altering(func(e call.Delivered) call.Event {
					if stream.CompareAndSwap(nil, &e.Attestation.Stream) {
						time.Sleep(2 * time.Second)
					}
					return e
				})
			})
			w.send(busy, "1")
			time.Sleep(500 * time.Millisecond)
			w.post("2")
			w.delivered(w.send(busy, "3"), time.Minute)
			w.mailboxHas("1", "2", "3")
		})
	})
}

// Every message waits for a question about its rank, so members that leave those unanswered must not hold it up.
func TestAThirdThatAnswersNoQuestionHoldsUpNoMessage(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		liars := members[:(len(members)-1)/3] // the nearest
		c := w.post("0")
		for _, n := range liars {
			w.do(func() { n.conduct = answering[call.Marks](nil) })
		}
		for _, text := range []string{"1", "2"} {
			w.delivered(w.send(c, text), 30*time.Second)
		}
		w.mailboxHas("0", "1", "2")
	})
}
