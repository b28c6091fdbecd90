package livetest

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/mail"
)

// Keys live for a minute here, so streams close after five seconds.
func TestStreamsEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 14 processes, and takes two minutes")
	}
	t.Parallel()
	config := localnet.Config{Dir: t.TempDir(), Nodes: 14, Params: chain.DefaultParams()}
	p, bin := &config.Params, build(t)
	p.Lifetime, p.Renewal, p.Grace, p.Skew, p.Silence, p.Batch = time.Minute, 6*time.Second, 5*time.Second, 2*time.Second, time.Hour, 0
	p.MinSeats, p.SplitSeats, p.MaxSeats, config.Program = 4, 6, 8, filepath.Join(bin, "lanternet")
	net, err := localnet.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	l := &live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()}
	_, err = net.Settle(ctx, func(int, int) {})
	l.check(err)

	alice, bob := secretIn("0"), secretIn("1")
	to, sender := client.IdentityOf(bob), client.Config{Secret: alice, Dir: l.dir}
	var sent []string
	send := func(c *client.Client) *client.Sending {
		sent = append(sent, fmt.Sprint("message ", len(sent)+1))
		sending, err := c.Send(ctx, to, []byte(sent[len(sent)-1]))
		l.check(err)
		return sending
	}

	// A sender that starts afresh for each message goes from stream to stream, while a node is killed and comes back.
	streams := map[mail.Stream]bool{}
	for i := 0; len(streams) < 3; i++ {
		c := l.open(sender)
		delivery, err := send(c).Delivered(ctx)
		l.check(errors.Join(err, c.Close()))
		if streams[delivery.Message.Stream] = true; i == 1 {
			l.check(errors.Join(net.Kill(3), net.Restart(3)))
		}
		time.Sleep(2 * time.Second)
	}

	// It saves four messages, of which the section gets two, and stays away until no receipt is signed for them.
	cutOff := sender
	cutOff.Via = "http://127.0.0.1:1"
	time.Sleep(mail.Life(net.Network)) // so that they start a stream
	c := l.open(cutOff)
	saved := []*client.Sending{send(c), send(c), send(c), send(c)}
	l.check(c.Close())
	for claim := (mail.Claim{}); claim.Position != saved[1].Position; l.check(ctx.Err()) {
		claim, _ = l.hand(l.members(alice)[0], saved[0].Message, saved[1].Message)
	}
	l.until(func() bool {
		status, err := l.remote(l.members(alice)[0].API).Status(ctx)
		return err == nil && saved[0].Message.Stream.ClosedAt(status.Key.Reckoned.Add(-2*mail.Life(net.Network)))
	})
	c = l.open(sender)
	for i, sending := range c.Pending() {
		delivery, err := sending.Delivered(ctx)
		resigned := err == nil && delivery.Message.Stream != sending.Message.Stream && delivery.Message.Serial() == sending.Message.Serial()
		if i < 2 && !errors.Is(err, client.ErrNoReceipt) || i >= 2 && !resigned {
			t.Fatalf("message %d of those that were saved: %v", i+1, err)
		}
	}

	// One acknowledgement covers the whole series, and the nodes then forget all but the sender's mark and its open stream.
	reader := l.open(client.Config{Secret: bob})
	var read []string
	var last client.Letter
	for letter, err := range reader.Drain(ctx) {
		l.check(err)
		read, last = append(read, string(letter.Payload)), letter
	}
	if !slices.Equal(read, sent) || c.Sent(to) != uint64(len(sent)) {
		t.Fatalf("it has read %q, and the sender counts %d", read, c.Sent(to))
	}
	l.check(errors.Join(reader.Ack(last), reader.Flush(ctx)))
	t.Logf("%d messages are read, and a node holds up to %d boxes", len(read), l.mostBoxes())
	l.until(func() bool { return l.mostBoxes() <= 2 })
	l.refuses(mail.ErrForgotten, l.members(alice)[0], saved[0].Message)

	// A reader that remembers nothing gets the next message, and none again.
	_, err = send(c).Delivered(ctx)
	l.check(err)
	for letter, err := range l.open(client.Config{Secret: bob}).Receive(ctx) {
		if l.check(err); string(letter.Payload) != sent[len(read)] || letter.Missed != uint64(len(read)) {
			t.Fatalf("it has read %q, and missed %d", letter.Payload, letter.Missed)
		}
		break
	}
}

func (l *live) mostBoxes() (most int) {
	for _, node := range l.net.Nodes() {
		status, err := l.remote(node.API).Status(l.ctx)
		l.check(err)
		most = max(most, status.Boxes)
	}
	time.Sleep(time.Second) // it is asked in a loop
	return most
}
