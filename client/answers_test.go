package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// answer has a sender reply to the letter of bob's that has some number for its ID.
func (w *world) answer(sender *client.Client, id byte, content []byte) {
	w.Helper()
	w.receiptOf(w.postFile(sender, mail.Envelope{Answers: quorum.Hash{id}}, content))
}

func (w *world) awaited(c *client.Client, id byte) client.Letter {
	w.Helper()
	reply, err := c.AwaitReply(w.within(time.Minute), client.IdentityOf(alice()), quorum.Hash{id})
	w.must(err)
	return reply
}

func TestAnAwaitedReplyAcknowledgesNoUnreadMail(t *testing.T) {
	inWorld(t, func(w *world) {
		w.answer(w.post("1", "2"), 1, []byte("reply"))
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		c := w.open(config)
		reply, readBack := w.awaited(c, 1), client.Letter{}
		text, err := json.Marshal(reply)
		w.must(errors.Join(err, json.Unmarshal(text, &readBack)))
		for range 2 {
			for _, letter := range []client.Letter{reply, readBack} {
				if !errors.Is(c.Ack(letter), client.ErrUnread) || !errors.Is(c.AckInStream(letter), client.ErrUnread) {
					w.Error("a reply behind unread mail is acknowledged")
				}
			}
			w.ack(c)
			c = w.reopen(c, config)
		}
		w.expect(c.Drain(w.within(time.Minute)), "1", "2", "reply")
		w.ack(c, reply)
		w.holds(0)
	})
}

// A program that only asks and awaits must be able to empty its mailbox.
func TestRepliesThatFollowNoUnreadMailAreAcknowledged(t *testing.T) {
	inWorld(t, func(w *world) {
		sender := w.post("read elsewhere")
		w.takes(w.open(client.Config{Secret: bob()}), "read elsewhere")
		w.answer(sender, 1, noise(3*mail.PartSize))
		w.answer(sender, 2, noise(3*mail.PartSize))
		c := w.open(client.Config{Secret: bob()})
		second := w.awaited(c, 2)
		if err := c.Ack(second); !errors.Is(err, client.ErrUnread) {
			w.Errorf("before the first reply has been given, the second's Ack gives %v", err)
		}
		w.awaited(c, 1)
		w.ack(c, second)
		w.holds(0)
		w.hasMissed(c, 1)
	})
}

// countServed counts the messages that the members of bob's section serve.
func (w *world) countServed() *atomic.Int64 {
	served, members := new(atomic.Int64), w.members(bob())
	w.do(func() {
		for _, m := range members {
			m.conduct = altering(func(e call.Mail) call.Event {
				for _, run := range e.Runs {
					served.Add(int64(len(run.Messages)))
				}
				return e
			})
		}
	})
	return served
}

// Nobody acknowledges these answers, so each wait finds all the earlier ones in the mailbox.
func TestAWaitReadsNoAnswerAgain(t *testing.T) {
	type wait func(*client.Client, context.Context, client.Identity, quorum.Hash) (client.Letter, error)
	for name, wait := range map[string]wait{"await": (*client.Client).AwaitReply, "find": (*client.Client).FindReply} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const answers = 20
				sender, c, served := w.post(), w.open(client.Config{Secret: bob()}), w.countServed()
				for id := byte(1); id <= answers; id++ {
					w.answer(sender, id, []byte{id})
					reply, err := wait(c, w.within(time.Minute), sender.Identity(), quorum.Hash{id})
					if w.must(err); reply.Payload[0] != id {
						w.Fatalf("reply %d is %v", id, reply.Payload)
					}
				}
				if served.Load() > 2*answers {
					w.Errorf("%d answers are served %d times", answers, served.Load())
				}
			})
		})
	}
}

func TestAnAnswerThatWasPassedAndForgottenIsReadAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, c := w.post(), w.open(client.Config{Secret: bob()})
		w.answer(sender, 1, []byte("small"))
		w.answer(sender, 2, noise(4<<20))
		for _, id := range []quorum.Hash{{2}, {1}} {
			_, err := c.FindReply(w.within(time.Hour), sender.Identity(), id)
			w.must(err)
		}
	})
}

func TestAReplyBehindMailThatHasGoneSinceTheLastWaitIsAcknowledged(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, c := w.post("spam"), w.open(client.Config{Secret: bob()})
		w.answer(sender, 1, []byte("first"))
		w.awaited(c, 1)
		w.discardAll()
		w.answer(sender, 2, []byte("second"))
		w.ack(c, w.awaited(c, 2))
		w.holds(0)
	})
}
