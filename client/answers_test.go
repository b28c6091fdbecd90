package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"reflect"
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
	for name, wait := range answerWaits {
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

type answerWait func(*client.Client, context.Context, client.Identity, quorum.Hash) (client.Letter, error)

var answerWaits = map[string]answerWait{"await": (*client.Client).AwaitReply, "find": (*client.Client).FindReply}

func TestALaterReplyIsNotTakenForTheFirst(t *testing.T) {
	for name, wait := range answerWaits {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				sender, c := w.post(), w.open(client.Config{Secret: bob()})
				w.answer(sender, 1, []byte("first"))
				w.answer(sender, 2, noise(4<<20))
				w.answer(sender, 1, []byte("second"))
				w.answer(sender, 3, []byte("last"))
				for _, err := range c.Drain(w.within(time.Hour)) {
					w.must(err)
				}
				for _, other := range answerWaits {
					_, _ = other(c, w.within(time.Minute), sender.Identity(), quorum.Hash{9})
				}
				reply, err := wait(c, w.within(time.Minute), sender.Identity(), quorum.Hash{1})
				if w.must(err); string(reply.Payload) != "first" {
					w.Errorf("the first reply is %q", reply.Payload)
				}
			})
		})
	}
}

func TestAWaitForAPassedReplyThatHasGoneGetsTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, c := w.post(), w.open(client.Config{Secret: bob()})
		w.answer(sender, 1, []byte("first"))
		w.answer(sender, 2, noise(4<<20))
		w.awaited(c, 2)
		w.discardAll()
		time.AfterFunc(20*time.Second, func() { w.answer(sender, 1, []byte("second")) })
		if reply := w.awaited(c, 1); string(reply.Payload) != "second" {
			w.Errorf("the reply is %q", reply.Payload)
		}
	})
}

func TestAWaitGetsAReplyThatItsOwnClientHasAcknowledged(t *testing.T) {
	for name, onDisk := range map[string]bool{"files in memory": false, "files on disk": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				sender, c := w.post(), w.open(client.Config{Secret: bob(), FilesOnDisk: onDisk})
				_, err := c.Send(w.within(time.Minute), sender.Identity(), []byte("?"))
				w.must(err)
				contents := [][]byte{[]byte("first"), noise(3 * mail.PartSize), noise(4 << 20)}
				for i, content := range contents {
					w.answer(sender, byte(i+1), content)
				}
				w.answer(sender, 1, []byte("second"))
				var read []client.Letter
				for letter, err := range c.Drain(w.within(time.Hour)) {
					w.must(err)
					read = append(read, letter)
				}
				w.ack(c, read...)
				w.holds(1) // the question
				for _, wait := range answerWaits {
					for i, content := range contents {
						reply, err := wait(c, w.within(time.Minute), sender.Identity(), quorum.Hash{byte(i + 1)})
						w.must(err)
						got, err := io.ReadAll(reply.Content())
						w.must(errors.Join(err, c.Ack(reply)))
						if !bytes.Equal(got, content) || !reflect.DeepEqual(reply.Message, read[i].Message) {
							w.Errorf("reply %d is not the one that was read", i+1)
						}
					}
				}
			})
		})
	}
}
