package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// answerAlice has Bob reply to one of Alice's letters.
func (w *world) answerAlice(from *client.Client, id byte, content []byte) {
	asked := client.Letter{From: client.IdentityOf(alice()), Position: mail.Position{Hash: quorum.Hash{id}}}
	sending, err := from.Reply(w.within(time.Hour), asked, mail.Envelope{}, content)
	w.check(err)
	_, err = sending.Delivered(w.within(time.Hour))
	w.check(err)
}

func TestAnAnswerThatALargeOneHasPushedOutIsFoundAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		asker, replier := w.open(client.Config{Secret: alice()}), w.open(client.Config{Secret: bob()})
		go asker.AwaitReply(w.within(time.Hour), replier.Identity(), quorum.Hash{9})
		w.answerAlice(replier, 1, []byte("17"))
		w.answerAlice(replier, 2, noise(5_000_000))
		_, err := asker.AwaitReply(w.within(time.Hour), replier.Identity(), quorum.Hash{2})
		w.check(err)
		_, err = asker.AwaitReply(w.within(20*time.Second), replier.Identity(), quorum.Hash{1})
		w.check(err)
	})
}
