package client_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// The fake network refuses no blocked sender's mail, like a section that has yet to hear of the block.

func (w *world) blockAlice(c *client.Client) {
	w.Helper()
	w.must(c.Block(w.within(time.Minute), client.IdentityOf(alice())))
}

func (w *world) resetAlice(c *client.Client) {
	w.Helper()
	w.must(c.Reset(w.within(time.Minute), client.IdentityOf(alice())))
}

func (w *world) fromCarol(text string) {
	w.Helper()
	w.delivered(w.send(w.open(client.Config{Secret: secretIn("010")}), text), time.Minute)
}

// claimStanding has the two nearest members say of every sender that it has some standing.
func (w *world) claimStanding(standing call.Standing) {
	liars := w.members(bob())[:2]
	w.do(func() {
		for _, liar := range liars {
			liar.says = func(word *call.Word) bool {
				for i := range word.Standings {
					word.Standings[i] = standing
				}
				return true
			}
			liar.conduct = altering(func(e call.Mail) call.Event {
				for i := range e.Runs {
					e.Runs[i].Blocked = standing == call.BlockedSender
				}
				return e
			})
		}
	})
}

func TestABlockedSendersMailWaits(t *testing.T) {
	for name, liars := range map[string]bool{"among honest members": false, "though liars deny the block": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				reader := w.open(client.Config{Secret: bob()})
				w.blockAlice(w.open(client.Config{Secret: bob()}))
				w.post("1", "2", "3")
				w.post("4")
				w.fromCarol("hello")
				if liars {
					w.claimStanding(call.Unruled)
				}
				var texts []string
				for letter, err := range reader.Drain(w.within(10 * time.Second)) {
					w.must(err)
					texts = append(texts, string(letter.Payload))
					w.ack(reader, letter)
				}
				if !slices.Equal(texts, []string{"hello"}) {
					w.Errorf("it reads %q", texts)
				}
				if held := reader.HeldBack(); held != 4 {
					w.Errorf("it holds back %d messages, want 4", held)
				}
				w.hasMissed(reader, 0)
				w.resetAlice(w.open(client.Config{Secret: bob()}))
				w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3", "4")
			})
		})
	}
}

func TestAThirdCannotHideMailAsBlocked(t *testing.T) {
	inWorld(t, func(w *world) {
		reader := w.open(client.Config{Secret: bob()})
		w.blockAlice(reader)
		w.post("1", "2", "3")
		w.expect(reader.Drain(w.within(time.Minute)))
		w.resetAlice(w.open(client.Config{Secret: bob()}))
		w.claimStanding(call.BlockedSender)
		w.expect(reader.Drain(w.within(10*time.Second)), "1", "2", "3")
	})
}

// Two liars and a member that never hears of the rule leave no quorum for either answer.
func TestMembersThatDifferAboutABlockHoldUpNoDrain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.blockAlice(w.open(client.Config{Secret: bob()}))
		w.post("1")
		w.claimStanding(call.Unruled)
		members := w.members(bob())
		w.do(func() { members[2].says = members[0].says })
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(20*time.Second)), "1")
	})
}

func TestAFollowerHeedsRulesThatAreMadeMeanwhile(t *testing.T) {
	for name, own := range map[string]bool{"by itself": true, "elsewhere": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				reader, ruler := w.open(client.Config{Secret: bob()}), w.open(client.Config{Secret: bob()})
				if own {
					ruler = reader
				}
				next, stop := iter.Pull2(reader.Receive(w.within(time.Hour)))
				defer stop()
				follows := func(want string, limit time.Duration) {
					w.Helper()
					began := time.Now()
					letter, err, _ := next()
					if took := time.Since(began); err != nil || string(letter.Payload) != want || took > limit {
						w.Fatalf("it reads %q after %v, want %q: %v", letter.Payload, took, want, err)
					}
				}
				sender := w.post("1")
				follows("1", time.Minute)
				w.blockAlice(ruler)
				w.delivered(w.send(sender, "2"), time.Minute)
				go func() {
					time.Sleep(time.Minute)
					w.fromCarol("hello")
				}()
				follows("hello", 2*time.Minute)
				w.resetAlice(ruler)
				follows("2", map[bool]time.Duration{true: 3 * time.Second, false: 30 * time.Second}[own])
			})
		})
	}
}

func (w *world) isAllowed(c *client.Client, letter client.Letter, want bool) {
	w.Helper()
	if allowed, err := c.Allows(w.within(time.Minute), letter); err != nil || allowed != want {
		w.Errorf("the sender of %q is allowed: %v, %v", letter.Payload, allowed, err)
	}
}

func TestOnlyAQuorumSaysWhoIsAllowed(t *testing.T) {
	inWorld(t, func(w *world) {
		reader, ruler := w.open(client.Config{Secret: bob()}), w.open(client.Config{Secret: bob()})
		sender := w.post("1")
		w.claimStanding(call.AllowedSender)
		letter := w.expect(reader.Drain(w.within(time.Minute)), "1")[0]
		w.isAllowed(reader, letter, false)

		w.claimStanding(call.Unruled)
		w.must(ruler.Allow(w.within(time.Minute), letter.From))
		w.delivered(w.send(sender, "2"), time.Minute)
		w.isAllowed(reader, w.expect(reader.Drain(w.within(time.Minute)), "2")[0], true)

		w.resetAlice(reader)
		w.isAllowed(reader, letter, false)
	})
}

// Or a stranger that asks for many confirmations would hold a reader to one letter for each round trip.
func TestOneAnswerSaysWhetherTheLettersInHandAreAllowed(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, reader := w.post(), w.open(client.Config{Secret: bob()})
		for range 2 {
			w.receiptOf(w.postFile(sender, mail.Envelope{Confirm: true}, []byte("?")))
		}
		var took []time.Duration
		for letter, err := range reader.Drain(w.within(time.Minute)) {
			w.must(err)
			began := time.Now()
			w.isAllowed(reader, letter, false)
			took = append(took, time.Since(began))
		}
		if len(took) != 2 || took[0] == 0 || took[1] > 0 {
			w.Errorf("the answers take %v", took)
		}
	})
}

func TestADiscardedLetterIsNotToBeConfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		reader := w.open(client.Config{Secret: bob()})
		w.must(reader.Allow(w.within(time.Minute), w.post("taken", "discarded").Identity()))
		letters := w.expect(reader.Drain(w.within(time.Minute)), "taken", "discarded")
		w.ack(reader, letters[0])
		w.discardAll()
		w.isAllowed(reader, letters[0], true)
		w.isAllowed(reader, letters[1], false)
	})
}
