package client_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

func noise(size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) postFile(c *client.Client, e mail.Envelope, content []byte) *client.Sending {
	w.Helper()
	sending, err := c.Post(w.Context(), client.IdentityOf(bob()), e, bytes.NewReader(content))
	w.check(err)
	return sending
}

// receiptOf waits for a letter's receipt, and takes it through its file.
func (w *world) receiptOf(s *client.Sending) *client.Dossier {
	w.Helper()
	delivery, err := s.Delivered(w.within(time.Minute))
	w.check(err)
	dossier, err := client.ParseDossier(delivery.Dossier().File())
	w.check(err)
	return dossier
}

func (w *world) awaitBytes(s *client.Sending, least int64) {
	for delivered, _ := s.Progress(); delivered < least; delivered, _ = s.Progress() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (w *world) recorded() (messages int) {
	w.do(func() {
		for stream, b := range w.boxes {
			if stream.Sender == alice().Public() {
				messages += len(b.messages)
			}
		}
	})
	return messages
}

func TestAFileHasOneReceiptAndArrivesAsOneLetter(t *testing.T) {
	inWorld(t, func(w *world) {
		outcomes, n, to := 0, w.chain.Network, client.IdentityOf(bob())
		ended := func(o []client.Outcome) error { outcomes += len(o); return nil }
		sender := w.open(client.Config{Secret: alice(), Ended: ended})
		reader := w.open(client.Config{Secret: bob()})
		for i, size := range []int{0, mail.MaxSingle, mail.MaxSingle + 1, 9 * mail.PartSize} {
			content := noise(size)
			e := mail.Envelope{Type: "application/pdf", Name: "März 2027.pdf", Deadline: time.Now().Add(time.Hour)}
			receipt := w.receiptOf(w.postFile(sender, e, content))
			w.check(receipt.Shows(n, to, content))
			letter := w.expect(reader.Drain(w.within(time.Minute)), string(content))[0]
			if letter.Envelope != *receipt.Opening.Envelope || letter.Name != e.Name || letter.Sent.IsZero() {
				t.Errorf("the envelope arrived as %+v", letter.Envelope)
			}
			if letter.Lapsed(time.Now()) || !letter.Lapsed(e.Deadline.Add(time.Second)) {
				t.Errorf("it lapses at %v", letter.Deadline)
			}
			if letter.ID() != receipt.Receipt.Message.Hash || outcomes != i+1 {
				t.Errorf("letter %v is the last of %d outcomes", letter.ID(), outcomes)
			}
			changed := append([]byte{1}, content[min(size, 1):]...)
			if receipt.Shows(n, to, changed) == nil {
				t.Error("the receipt shows a file with another first byte")
			}
			if receipt.Opening.Envelope.Name = "other"; receipt.Shows(n, to, content) == nil {
				t.Error("the receipt shows another name")
			}
		}
	})
}

func TestAFileGoesOnAfterARestartAtEitherEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		const parts = 30
		content, config := noise(parts*mail.PartSize), client.Config{Secret: alice(), Dir: t.TempDir()}
		reading := client.Config{Secret: bob(), Dir: t.TempDir(), FilesOnDisk: true}
		sender := w.open(config)
		file := w.postFile(sender, mail.Envelope{}, content)
		for _, delivered := range []int64{0, 1, 12 * mail.PartSize} {
			w.awaitBytes(file, delivered)
			w.check(sender.Close())
			// Another client's letter comes between the parts, and its acknowledgement must drop none of those.
			w.post("between")
			reader := w.open(reading)
			w.ack(reader, w.expect(reader.Drain(w.within(time.Minute)), "between")...)
			w.check(reader.Close())
			sender = w.open(config)
			if len(sender.Pending()) != 1 {
				t.Fatalf("%d letters are pending", len(sender.Pending()))
			}
			file = sender.Pending()[0]
		}
		w.delivered(w.send(sender, "after"), time.Minute)
		w.check(w.receiptOf(file).Shows(w.chain.Network, client.IdentityOf(bob()), content))
		letters := w.expect(w.open(reading).Drain(w.within(time.Minute)), "", "after")
		if got, _ := io.ReadAll(letters[0].Content()); !bytes.Equal(got, content) || letters[0].Missed > 0 {
			t.Errorf("%d bytes have come, and %d messages are missed", len(got), letters[0].Missed)
		}
		w.check(sender.Close())
		if copies, _ := os.ReadDir(filepath.Join(config.Dir, "sending")); len(copies) > 0 || w.recorded() != parts+4 {
			t.Errorf("%d copies are left, and %d messages were recorded", len(copies), w.recorded())
		}
	})
}

func TestTwoCopiesOfASenderFinishOneFile(t *testing.T) {
	inWorld(t, func(w *world) {
		content, dirs := noise(12*mail.PartSize), []string{t.TempDir(), t.TempDir()}
		sender := w.open(client.Config{Secret: alice(), Dir: dirs[0]})
		w.awaitBytes(w.postFile(sender, mail.Envelope{}, content), 1)
		w.check(errors.Join(sender.Close(), os.CopyFS(dirs[1], os.DirFS(dirs[0]))))
		w.receiptOf(w.open(client.Config{Secret: alice(), Dir: dirs[0]}).Pending()[0])
		w.receiptOf(w.open(client.Config{Secret: alice(), Dir: dirs[1]}).Pending()[0])
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), string(content))
	})
}

func TestAFileThatIsTooLargeOrWithdrawnSendsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: alice(), Dir: t.TempDir(), Hold: true}
		sender := w.open(config)
		_, err := sender.Post(w.Context(), client.IdentityOf(bob()), mail.Envelope{}, rand.NewChaCha8([32]byte{}))
		if !errors.Is(err, mail.ErrFileTooLarge) {
			t.Errorf("endless content gives %v", err)
		}
		before, file := w.send(sender, "before"), w.postFile(sender, mail.Envelope{}, noise(3*mail.PartSize))
		if withdrawn, err := before.Withdraw(); err != nil || len(withdrawn) != 2 || withdrawn[1] != file {
			t.Fatalf("%d are withdrawn: %v", len(withdrawn), err)
		}
		w.check(sender.Close())
		copies, _ := os.ReadDir(filepath.Join(config.Dir, "sending"))
		if pending := w.open(config).Pending(); len(pending)+len(copies)+w.recorded() > 0 {
			t.Errorf("%d are pending, with %d copies", len(pending), len(copies))
		}
	})
}

func TestContentThatLooksLikeAnEnvelopeArrivesUnchanged(t *testing.T) {
	inWorld(t, func(w *world) {
		content := (&mail.Part{Envelope: mail.Envelope{Name: "x", Size: 1}, Bytes: []byte("y")}).Plaintext()
		sender := w.open(client.Config{Secret: alice()})
		delivery := w.delivered(w.send(sender, string(content)), time.Minute)
		receipt := client.Dossier{Receipt: &delivery.Receipt, Opening: sender.Opening(&delivery.Message, content)}
		w.check(receipt.Shows(w.chain.Network, client.IdentityOf(bob()), content))
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), string(content))
	})
}

func TestASenderWaitsForItsRecipientsAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		ctx, to := w.within(time.Minute), client.IdentityOf(bob())
		sender, reader := w.open(client.Config{Secret: alice()}), w.open(client.Config{Secret: bob()})
		receipt := w.receiptOf(w.postFile(sender, mail.Envelope{Confirm: true}, []byte("?")))
		id, letter := receipt.Receipt.Message.Hash, w.expect(reader.Drain(ctx), "?")[0]
		_, err := w.open(client.Config{Secret: secretIn("01")}).Reply(ctx, letter, mail.Envelope{}, []byte("forged"))
		w.check(err)
		_, err = reader.Confirm(ctx, letter)
		w.check(err)
		if reply, err := sender.AwaitReply(w.within(5*time.Second), to, id); err == nil {
			t.Fatalf("%q was taken for the reply", reply.Payload)
		}
		_, err = reader.Reply(ctx, letter, mail.Envelope{}, noise(100_000))
		w.check(err)
		if reply, err := sender.AwaitReply(ctx, to, id); err != nil || !bytes.Equal(reply.Payload, noise(100_000)) {
			t.Fatalf("the reply has %d bytes: %v", len(reply.Payload), err)
		}
		receipt.Confirmation, err = w.open(client.Config{Secret: alice()}).AwaitConfirmation(ctx, to, id)
		w.check(errors.Join(err, sender.Complete(ctx, receipt)))
		n := w.chain.Network
		backdated := *receipt.Confirmation
		backdated.Time = backdated.Time.Add(-time.Hour)
		for f, sound := range map[*mail.Confirmation]bool{
			receipt.Confirmation: true, &backdated: false, mail.NewConfirmation(n, alice(), id, time.Now()): false,
			mail.NewConfirmation(n, bob(), n.ID, time.Now()): false,
		} {
			receipt.Confirmation = f
			parsed, err := client.ParseDossier(receipt.File())
			w.check(err)
			if _, err := parsed.Verify(n); (err == nil) != sound {
				t.Errorf("with the confirmation %+v the verdict is %v", f, err)
			}
		}
	})
}
