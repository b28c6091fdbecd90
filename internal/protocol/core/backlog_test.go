package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
)

// A reader holds every new stream until members say that it has caught up, so mail that keeps coming must not put that off.
func TestMailThatKeepsComingDoesNotKeepAReaderFromCatchingUp(t *testing.T) {
	t.Parallel()
	const large = 60 << 10
	// With one stream the box never empties. With more, each Mail leaves as many due as it had room for, and the listing is not finished.
	for name, c := range map[string]struct{ streams, letters, size int }{"one stream": {1, 10, large}, "many streams": {300, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			member, writers := w.nodes[seats], make([]*writer, c.streams)
			write := func() {
				for i := range writers {
					if writers[i] == nil {
						writers[i] = new(w.writer(byte(i%200 + 1)))
						writers[i].stream.Nonce[1] = byte(i / 200)
						w.run(time.Second / 4) // a host may open only so many streams
					}
					w.call(w.nodes[0], call.Send{Messages: writers[i].write(c.letters, c.size)})
				}
				w.run(2 * time.Second)
			}
			write()
			write()
			id := w.call(member, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)})
			served := map[mail.Stream]uint64{}
			for range 10 {
				write()
				for _, event := range w.events[id] {
					switch e := event.(type) {
					case call.Mail:
						for _, run := range e.Runs {
							served[run.Attestation.Stream] = run.Messages[len(run.Messages)-1].Number()
						}
					case call.CaughtUp:
						for _, s := range writers {
							if served[s.stream] < uint64(2*c.letters) {
								t.Fatalf("it has caught up after %d letters of a stream", served[s.stream])
							}
						}
						return
					default:
						t.Fatalf("the reader is told %v", e)
					}
				}
				delete(w.events, id)
				w.turn(member, core.Call{ID: id, Request: call.More{}})
			}
			t.Error("the reader never catches up")
		})
	}
}
