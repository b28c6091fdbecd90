package client_test

import (
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// expect reads to the end, and returns the letters if they are these.
func (w *world) expect(mail iter.Seq2[client.Letter, error], want ...string) (letters []client.Letter) {
	w.Helper()
	var got []string
	for letter, err := range mail {
		if err != nil {
			w.Fatalf("after %q: %v", got, err)
		}
		if letter.From != client.IdentityOf(alice()) || !letter.Encrypted {
			w.Errorf("a letter is from %v, encrypted %v", letter.From, letter.Encrypted)
		}
		letters, got = append(letters, letter), append(got, string(letter.Payload))
	}
	if !slices.Equal(got, want) {
		w.Fatalf("read %q, want %q", got, want)
	}
	return letters
}

func first(n int, mail iter.Seq2[client.Letter, error]) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		for letter, err := range mail {
			if n--; !yield(letter, err) || n == 0 {
				return
			}
		}
	}
}

func (w *world) post(texts ...string) *client.Client {
	c := w.open(client.Config{Secret: alice()})
	for _, text := range texts {
		w.delivered(w.send(c, text), time.Minute)
	}
	return c
}

func (w *world) ack(c *client.Client, letters ...client.Letter) {
	w.Helper()
	if err := errors.Join(c.Ack(letters...), c.Flush(w.within(time.Minute))); err != nil {
		w.Fatal(err)
	}
}

func TestMailWaitsAndThenFlows(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, reader := w.post("1", "2", "3"), w.open(client.Config{Secret: bob()})
		w.expect(first(1, reader.Receive(w.within(time.Minute))), "1")
		time.AfterFunc(time.Minute, func() { w.send(sender, "4") })
		w.expect(first(3, reader.Receive(w.within(61*time.Second))), "2", "3", "4")
		w.expect(reader.Drain(w.within(time.Minute)))
	})
}

func TestASlowReaderIsNotTakenForASkippingNode(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3", "4", "5", "6")
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.do(func() {
			for _, m := range members[1:] {
				m.conduct = answering[call.Read](nil)
			}
		})
		for _, err := range first(6, reader.Receive(w.within(time.Second))) {
			if time.Sleep(100 * time.Millisecond); err != nil {
				w.Fatal(err)
			}
		}
	})
}

func TestOnlyAcknowledgedMailIsGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3")
		reader := w.open(client.Config{Secret: bob()})
		w.ack(reader, w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3")[1])
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "3")
	})
}

func TestASecondDeviceIsToldWhatItHasMissed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3", "4", "5")
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		laptop, phone := w.open(config), w.open(client.Config{Secret: bob()})
		w.ack(laptop, w.expect(laptop.Drain(w.within(time.Minute)), "1", "2", "3", "4", "5")[0])
		_ = laptop.Close()
		w.ack(phone, w.expect(phone.Drain(w.within(time.Minute)), "2", "3", "4", "5")[1])
		if letters := w.expect(w.open(config).Drain(w.within(time.Minute)), "4", "5"); letters[0].Missed != 2 || letters[1].Missed != 0 {
			w.Errorf("it missed %d, and then %d", letters[0].Missed, letters[1].Missed)
		}
	})
}

func TestAnAckThatANodeSwallowedIsRepeated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3")
		members, config := w.members(bob()), client.Config{Secret: bob(), Dir: w.TempDir()}
		reader := w.connected(config)
		letters := w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3")
		w.do(func() { members[0].conduct = answering[call.Acknowledge](call.Done{}) })
		w.ack(reader, letters[1])
		_ = reader.Close()
		w.expect(w.open(config).Drain(w.within(time.Minute)), "3")
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "3")
	})
}

func TestBadMembersCannotChangeWhatIsRead(t *testing.T) {
	runs := func(change func(w *world, run *call.Run)) func(*world, *node) {
		return func(w *world, n *node) {
			n.conduct = altering(func(e call.Mail) call.Event {
				w.do(func() { change(w, &e.Runs[0]) })
				return e
			})
		}
	}
	for name, corrupt := range map[string]func(w *world, n *node){
		"dead":      func(_ *world, n *node) { n.dead = true },
		"frozen":    func(_ *world, n *node) { n.frozen = true },
		"withholds": func(_ *world, n *node) { n.conduct = altering(func(call.Mail) call.Event { return nil }) },
		"skips":     runs(func(_ *world, run *call.Run) { run.Messages = run.Messages[1:] }),
		"reorders":  runs(func(_ *world, run *call.Run) { slices.Reverse(run.Messages) }),
		"repeats":   runs(func(_ *world, run *call.Run) { run.Messages = slices.Repeat(run.Messages, 2) }),
		"alters":    runs(func(_ *world, run *call.Run) { run.Messages[0].Payload = []byte("forged") }),
		"skips with a forged ack": runs(func(w *world, run *call.Run) {
			run.Ack = new(mail.NewAck(w.chain.Network, alice(), run.Attestation.Stream, run.Messages[1].After))
			run.Messages = run.Messages[1:]
		}),
		"skips with one device's ack": runs(func(w *world, run *call.Run) {
			run.Ack = new(mail.Device{Number: 1, Of: 2}.Ack(w.chain.Network, bob(), run.Attestation.Stream, run.Messages[1].After))
			run.Messages = run.Messages[1:]
		}),
		"skips with another stream's ack": runs(func(w *world, run *call.Run) {
			other := run.Attestation.Stream
			other.Nonce[0]++
			run.Ack = new(mail.NewAck(w.chain.Network, bob(), other, run.Messages[1].After))
			run.Messages = run.Messages[1:]
		}),
		"serves what the sender signed but no section accepted": runs(func(w *world, run *call.Run) {
			m, _ := mail.NewMessage(w.chain.Network, alice(), run.Attestation.Stream, run.Messages[0].After, []byte("rival"))
			run.Messages = []mail.Message{m}
		}),
		"attests that with its accomplice": runs(func(w *world, run *call.Run) {
			m, position := mail.NewMessage(w.chain.Network, alice(), run.Attestation.Stream, run.Messages[0].After, []byte("rival"))
			claim := mail.Claim{Box: mail.Inbox, Stream: m.Stream, Position: position}
			*run = call.Run{Messages: []mail.Message{m}, Attestation: w.attest(w.chain.At("11"), 2, claim)}
		}),
		"borrows the certificate of a good run": func(w *world, n *node) {
			n.conduct = altering(func(e call.Mail) call.Event {
				good := e.Runs[0]
				after := good.Messages[len(good.Messages)-1].Position(w.chain.Network)
				m, position := mail.NewMessage(w.chain.Network, alice(), good.Attestation.Stream, after, []byte("rival"))
				good.Attestation.Position = position
				return call.Mail{Runs: append(e.Runs, call.Run{Messages: []mail.Message{m}, Attestation: good.Attestation})}
			})
		},
		"serves someone else's mail": runs(func(w *world, run *call.Run) {
			stream := mail.Stream{Sender: alice().Public(), Recipient: sha256.Sum256(nil)}
			m, position := mail.NewMessage(w.chain.Network, alice(), stream, mail.Position{}, []byte("not yours"))
			*run = call.Run{Messages: []mail.Message{m}, Attestation: w.attestNow(mail.Inbox, stream, position)}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1", "2", "3", "4")
				members := w.members(bob())
				drainer, follower := w.connected(client.Config{Secret: bob()}), w.connected(client.Config{Secret: bob()})
				w.do(func() { corrupt(w, members[0]); corrupt(w, members[1]) })
				w.expect(drainer.Drain(w.within(5*time.Second)), "1", "2", "3", "4")
				w.expect(first(4, follower.Receive(w.within(10*time.Second))), "1", "2", "3", "4")
			})
		})
	}
}

func TestAnOldAckExcusesNoLaterMail(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3")
		members, reader := w.members(bob()), w.open(client.Config{Secret: bob()})
		w.ack(reader, w.expect(first(1, reader.Drain(w.within(time.Minute))), "1")...)
		fresh := w.connected(client.Config{Secret: bob()})
		w.do(func() {
			members[0].conduct = altering(func(e call.Mail) call.Event {
				e.Runs[0].Messages = e.Runs[0].Messages[1:]
				return e
			})
		})
		w.expect(fresh.Drain(w.within(time.Minute)), "2", "3")
	})
}

func TestAReaderLeavesAMemberThatWithholds(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, members := w.post("1"), w.members(bob())
		reader := w.connected(client.Config{Secret: bob()})
		w.do(func() { members[0].conduct = altering(func(call.Mail) call.Event { return nil }) })
		// The second letter must come well before another audit could bring it.
		time.AfterFunc(20*time.Second-100*time.Millisecond, func() { w.send(sender, "2") }) // it leaves a round trip later, with its rank
		w.expect(first(2, reader.Receive(w.within(20*time.Second+400*time.Millisecond))), "1", "2")
	})
}

func TestADrainIsServedEachLetterOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3", "4", "5")
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		var served atomic.Int64
		w.do(func() {
			for _, m := range members {
				m.conduct = altering(func(e call.Mail) call.Event {
					served.Add(int64(len(e.Runs[0].Messages)))
					return e
				})
			}
		})
		if w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3", "4", "5"); served.Load() != 5 {
			w.Errorf("%d letters were served", served.Load())
		}
	})
}

func TestATrickleDoesNotHoldUpADrain(t *testing.T) {
	inWorld(t, func(w *world) {
		texts := slices.Repeat([]string{"letter"}, 40)
		w.post(texts...)
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.do(func() {
			members[0].conduct = altering(func(e call.Mail) call.Event {
				time.Sleep(800 * time.Millisecond)
				return e
			})
		})
		w.expect(reader.Drain(w.within(5*time.Second)), texts...)
	})
}

func TestAClientBesideAnotherUsesItsKeysButReadsItsOwnMail(t *testing.T) {
	inWorld(t, func(w *world) {
		sender := w.open(client.Config{Secret: alice(), Beside: w.connected(client.Config{Secret: secretIn("0001")})})
		if first := w.delivered(w.send(sender, "1"), time.Minute); first.Links == 0 {
			w.Error("the first receipt needed no proof, so the second shows nothing")
		}
		second := w.open(client.Config{Secret: alice(), Beside: sender})
		if w.delivered(w.send(second, "1"), time.Minute).Links > 0 {
			w.Error("links were fetched again")
		}
		reader := w.open(client.Config{Secret: bob(), Beside: w.connected(client.Config{Secret: secretIn("1101")})})
		w.expect(reader.Drain(w.within(time.Minute)), "1", "1")
	})
}
