package livetest

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// sendOnce opens a directory, has one message delivered, closes, and returns the message's stream.
func (l *live) sendOnce(dir string, to client.Identity, text string) (stream mail.Stream, err error) {
	c, err := client.Open(client.Config{Network: l.net.Network, Dir: dir})
	if err != nil {
		return stream, err
	}
	defer c.Close()
	sending, err := c.Send(l.ctx, to, []byte(text))
	if err != nil {
		return stream, err
	}
	delivery, err := sending.Delivered(l.ctx)
	return delivery.Message.Stream, err
}

// A claim may time out on a busy machine, so only some restarts must go on in their stream.
func resumedStream(l *live) {
	const restarts, copies = 6, 4
	reader, dir := secretIn(""), l.TempDir()
	to := client.IdentityOf(reader)
	var sent []string
	streams := map[mail.Stream]bool{}
	send := func(dir string) {
		sent = append(sent, fmt.Sprint(len(sent)))
		stream, err := l.sendOnce(dir, to, sent[len(sent)-1])
		l.check(err)
		streams[stream] = true
	}
	copyDir := func() string {
		clone := l.TempDir()
		l.check(os.CopyFS(clone, os.DirFS(dir)))
		return clone
	}
	send(dir)
	backup := copyDir()
	for range restarts {
		send(dir)
	}
	if len(streams) > restarts {
		l.Errorf("each of %d clean restarts has opened a stream", restarts)
	}
	send(backup)

	var group sync.WaitGroup
	used := make([]mail.Stream, copies)
	for i := range copies {
		clone := copyDir()
		sent = append(sent, "copy")
		group.Go(func() {
			var err error
			if used[i], err = l.sendOnce(clone, to, "copy"); err != nil {
				l.Errorf("one of %d copies that start together: %v", copies, err)
			}
		})
	}
	group.Wait()
	if resumed := slices.DeleteFunc(used, func(s mail.Stream) bool { return !streams[s] }); len(resumed) > 1 {
		l.Errorf("%d copies have gone on in one stream", len(resumed))
	}
	if read := l.drain(reader); !slices.Equal(read, sent) {
		l.Errorf("sent %v, and read %v", sent, read)
	}
}

func resumedCommand(l *live) {
	const runs = 6
	l.lanternet(0, "", "keygen", "bob")
	for range runs {
		l.lanternet(0, "", "send", "bob", "hello")
	}
	letters, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--json")
	var streams []string
	for line := range strings.Lines(letters) {
		var letter struct{ Stream string }
		l.check(json.Unmarshal([]byte(line), &letter))
		streams = append(streams, letter.Stream)
	}
	if len(streams) != runs || len(slices.Compact(slices.Clone(streams))) == runs {
		l.Errorf("%d runs of send have used the streams %v", runs, streams)
	}
}
