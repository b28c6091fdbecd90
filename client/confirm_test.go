package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func TestConfirmationsAreSavedWhileTheirRecipientRefusesMail(t *testing.T) {
	inWorld(t, func(w *world) {
		ctx, config := w.within(time.Hour), client.Config{Secret: bob(), Dir: t.TempDir()}
		sender, reader := w.open(client.Config{Secret: alice()}), w.open(config)
		for range 3 {
			w.receiptOf(w.postFile(sender, mail.Envelope{Confirm: true}, []byte("?")))
		}
		letters := w.expect(reader.Drain(ctx), "?", "?", "?")
		w.do(func() { w.refusal = mail.ErrMailboxFull })
		for _, letter := range letters {
			confirmation, err := reader.Confirm(ctx, letter)
			w.check(err)
			if _, err := confirmation.Accepted(ctx); !errors.Is(err, mail.ErrMailboxFull) {
				t.Fatalf("the confirmation is not refused: %v", err)
			}
		}
		w.check(reader.Close())
		w.do(func() { w.refusal = nil })
		w.open(config)
		for _, letter := range letters {
			_, err := sender.AwaitConfirmation(ctx, client.IdentityOf(bob()), letter.ID())
			w.check(err)
		}
	})
}
