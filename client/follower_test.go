package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// certifiedRun returns a stream's letters as they are served when new, on a certificate that knows of no other stream.
func (w *world) certifiedRun(s *client.Sending) (served call.Mail) {
	w.do(func() {
		stream := s.Message.Stream
		served.Runs = []call.Run{{Messages: w.boxes[stream].messages, Attestation: w.attestNow(mail.Outbox, stream, s.Position)}}
	})
	return served
}

// servingFirst is the conduct of a member that begins each reading with some mail, once the opening question is answered.
func servingFirst(served func() call.Mail) conduct {
	return func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		if _, ok := request.(call.Read); ok {
			time.Sleep(time.Second)
			emit(served())
		}
		honest(request, emit)
	}
}

func TestAFollower(t *testing.T) {
	post := func(w *world, text string) call.Mail {
		s := w.send(w.open(client.Config{Secret: alice()}), text)
		w.delivered(s, time.Minute)
		return w.certifiedRun(s)
	}
	reads := func(w *world, texts ...string) {
		w.expect(first(len(texts), w.connected(client.Config{Secret: bob()}).Receive(w.within(20*time.Second))), texts...)
	}
	t.Run("AsksNothingAboutANewStream", func(t *testing.T) {
		inWorld(t, func(w *world) {
			members := w.members(bob())
			w.do(func() {
				members[0].conduct = servingFirst(func() call.Mail {
					for _, n := range members {
						w.do(func() { n.conduct = answering[call.Marks](nil) })
					}
					return post(w, "1")
				})
			})
			reads(w, "1")
		})
	})
	// Two liars and two members that were left out know of no acknowledgement.
	t.Run("CannotBeServedAcknowledgedMailAsNew", func(t *testing.T) {
		inWorld(t, func(w *world) {
			old, reader := post(w, "1"), w.open(client.Config{Secret: bob()})
			w.ack(reader, w.expect(reader.Drain(w.within(time.Minute)), "1")...)
			time.AfterFunc(3*time.Second, func() { post(w, "2") })
			for _, n := range w.members(bob())[:4] {
				w.do(func() {
					n.says = func(word *call.Word) bool { word.Untouched = 0; return true }
					n.conduct = servingFirst(func() call.Mail { return old })
				})
			}
			reads(w, "2")
			time.Sleep(time.Second)
		})
	})
	t.Run("TakesOldMailFirstThatItsSourceHasForgotten", func(t *testing.T) {
		inWorld(t, func(w *world) {
			post(w, "1")
			later, nearest := post(w, "2"), w.members(bob())[0]
			w.do(func() { nearest.conduct = servingFirst(func() call.Mail { return later }) })
			reads(w, "1", "2")
		})
	})
}
