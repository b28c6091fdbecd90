package client_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// A section loses any run of a file's parts but the last. The reader acknowledges the file as incomplete, and a letter
// behind it. Then the lost parts return, with or without one that was not lost.
func TestADividedFileComesWholeOnceItsGapIsFilled(t *testing.T) {
	const parts = 4
	for base := 1; base < parts; base++ {
		for kept := range base {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprint(kept, base, restarts), func(t *testing.T) {
					inWorld(t, func(w *world) { w.divideFile(parts, kept, base, restarts) })
				})
			}
		}
	}
}

func (w *world) divideFile(parts, kept, base int, restarts bool) {
	content, sender := noise(parts*mail.PartSize-7), w.post()
	w.arrives(w.postFile(sender, mail.Envelope{}, content))
	w.arrives(w.send(sender, "next"))
	var messages []mail.Message
	w.do(func() {
		for _, b := range w.boxes {
			messages = b.messages
		}
		clear(w.boxes)
	})
	config := client.Config{Secret: bob(), Dir: w.TempDir()}
	c := w.open(config)
	reader := func() *client.Client {
		if restarts {
			c = w.reopen(c, config)
		}
		return c
	}
	w.hold(messages, 0, kept)
	w.hold(messages, base, len(messages))
	w.takes(reader(), "", "next")
	w.hold(messages, 0, base+kept%2)
	letter := w.expect(reader().Drain(w.within(time.Minute)), string(content))[0]
	if restarts { // it comes until it is acknowledged
		letter = w.expect(reader().Drain(w.within(time.Minute)), string(content))[0]
	}
	id := messages[parts-1].Position(w.chain.Network).Hash
	if !letter.Late || letter.Incomplete || letter.ID() != id {
		w.Errorf("the file is %v, late %v and incomplete %v", letter.ID(), letter.Late, letter.Incomplete)
	}
	w.must(c.AckInStream(letter))
	w.marked(w.reopen(c, config))
	if left, _ := filepath.Glob(filepath.Join(config.Dir, "divided", "*")); len(left) > 0 {
		w.Errorf("the directory keeps %q", left)
	}
}
