package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

func (w *world) reopen(c *client.Client, config client.Config) *client.Client {
	w.Helper()
	if err := c.Close(); err != nil {
		w.Fatal(err)
	}
	return w.open(config)
}

func TestALetterOfAnEarlierClientIsAcknowledged(t *testing.T) {
	for name, again := range map[string][]string{"unread": nil, "partly read again": {"1"}, "read again": {"1", "2", "3"}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				config := client.Config{Secret: bob(), Dir: w.TempDir()}
				sender, reader := w.post("1", "2", "3"), w.open(config)
				had := w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3")
				if reader = w.reopen(reader, config); again != nil {
					w.expect(first(len(again), reader.Drain(w.within(time.Minute))), again...)
				}
				w.ack(reader, had[1])
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "3")
				w.hasMissed(reader, 0)

				// This one has only what an application can store.
				reader = w.reopen(reader, config)
				w.ack(reader, client.Letter{Message: had[2].Message, Position: had[2].Position})
				w.delivered(w.send(sender, "4"), time.Minute)
				if letter := w.expect(reader.Drain(w.within(time.Minute)), "4")[0]; letter.Missed != 0 {
					w.Errorf("it is told that it has missed %d", letter.Missed)
				}
				w.hasMissed(reader, 0)
			})
		})
	}
}

func TestWhatAnEarlierClientHasMissedStaysCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		config, phone := client.Config{Secret: bob(), Dir: w.TempDir()}, w.open(client.Config{Secret: bob()})
		sender, laptop := w.post("1", "2", "3", "4"), w.open(config)
		w.ack(phone, w.expect(phone.Drain(w.within(time.Minute)), "1", "2", "3", "4")[1])
		for _, letter := range w.expect(laptop.Drain(w.within(time.Minute)), "3", "4") {
			laptop = w.reopen(laptop, config)
			w.ack(laptop, letter)
			w.hasMissed(laptop, 2)
		}
		w.delivered(w.send(sender, "5"), time.Minute)
		laptop = w.reopen(laptop, config)
		if letter := w.expect(laptop.Drain(w.within(time.Minute)), "5")[0]; letter.Missed != 0 {
			w.Errorf("it is told again that it has missed %d", letter.Missed)
		}
		w.hasMissed(laptop, 2)
	})
}

func TestAnAckOfALetterThatWasSkippedSinceCountsNoGapTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		config, phone := client.Config{Secret: bob(), Dir: w.TempDir()}, w.open(client.Config{Secret: bob()})
		w.post("1", "2", "3", "4")
		laptop := w.open(config)
		had := w.expect(first(1, laptop.Drain(w.within(time.Minute))), "1")
		w.ack(phone, w.expect(phone.Drain(w.within(time.Minute)), "1", "2", "3", "4")[2])
		laptop = w.reopen(laptop, config)
		w.expect(laptop.Drain(w.within(time.Minute)), "4")
		w.ack(laptop, had...)
		laptop = w.reopen(laptop, config)
		if letter := w.expect(laptop.Drain(w.within(time.Minute)), "4")[0]; letter.Missed != 3 {
			w.Errorf("it is told that it has missed %d", letter.Missed)
		}
		w.hasMissed(laptop, 3)
	})
}

func TestAnAckThatCannotCountFails(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		sender, earlier := w.post("1", "2"), w.open(config)
		had := w.expect(earlier.Drain(w.within(time.Minute)), "1", "2")
		reader := w.reopen(earlier, config)
		for name, err := range map[string]error{
			"another's letter": sender.Ack(had[0]),
			"a wrong position": reader.Ack(had[0], client.Letter{Message: had[0].Message, Position: had[1].Position}),
			"a closed client":  earlier.Ack(had[0]),
		} {
			if err == nil {
				w.Errorf("it succeeds with %s", name)
			}
		}
		w.expect(reader.Drain(w.within(time.Minute)), "1", "2")
	})
}
