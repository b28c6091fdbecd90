package record

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
)

func TestMailThatWasAcknowledgedAndFlushedIsNotReadAgain(t *testing.T) {
	slow.BesideIfRoom(t)
	f := newFleet(t, 25, realParams())
	readInTurns := func(f *fleet, name, dir string, after func()) error {
		from, to := f.open(client.Config{}), f.identity(name, "*")
		var got []string
		for _, text := range numbers(5) {
			f.deliver(from, to, text)
			config := client.Config{Secret: to, Dir: dir}
			if dir == "" {
				config.Reader = client.Sole
			}
			c := f.open(config)
			for letter, err := range c.Drain(f.within(patience)) {
				f.check(err)
				f.check(c.Ack(letter))
				got = append(got, string(letter.Payload))
			}
			f.check(c.Flush(f.within(patience)))
			f.check(c.Close())
			after()
		}
		if !slices.Equal(got, numbers(5)) {
			return fmt.Errorf("the reader was given %q", got)
		}
		return nil
	}
	crash := func() {
		f.kill(f.peers...)
		f.start(f.peers...)
		f.mustBeReady(f.peers...)
	}
	f.run("control: a reader with a directory", func(f *fleet) { f.check(readInTurns(f, "kept", f.TempDir(), func() {})) })
	var bare, crashed error
	f.run("a reader with only the key", func(f *fleet) { bare = readInTurns(f, "bare", "", func() {}) })
	f.run("and nodes that restart", func(f *fleet) { crashed = readInTurns(f, "crash", "", crash) })
	f.check(errors.Join(bare, crashed))
}
