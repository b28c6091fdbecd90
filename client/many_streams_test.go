package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"iter"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var manyStreams = flag.Int("streams", 5000, "how many streams wait in TestManyStreamsOnASlowLine")

// fill gives bob one message in each of so many streams, from so many senders.
func (w *world) fill(streams, senders int) {
	w.do(func() {
		for i := range streams {
			secret := quorum.NewSecret(sha256.Sum256(fmt.Append(nil, i%senders)))
			name := mail.Stream{Sender: secret.Public(), Recipient: client.IdentityOf(bob()).Address()}
			binary.BigEndian.PutUint64(name.Nonce[:], uint64(i+1))
			m, _ := mail.NewMessage(w.chain.Network, secret, name, mail.Position{}, []byte("x"))
			m.SetRank(w.chain.Network, secret, uint64(2*i+1))
			b, err := w.record([]mail.Message{m})
			w.check(err)
			b.delivered = 1
		}
	})
	for _, member := range w.members(bob()) {
		w.do(func() { member.conduct = member.paging })
	}
}

// paging is honest, and divides mail and listings as a real node does.
func (n *node) paging(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
	if r, ok := request.(call.Marks); ok && len(r.Streams) > 8 {
		emit(n.marksAmongAsked(r))
		return
	}
	honest(request, func(event call.Event) {
		switch e := event.(type) {
		case call.Mail:
			for sent := 0; sent < len(e.Runs); {
				runs := e.Runs[sent:min(sent+min(max(sent, 64), 256), len(e.Runs))]
				emit(call.Mail{Runs: runs})
				sent += len(runs)
			}
		case call.Listed:
			emit(pageAfter(request.(call.List).After, e.Boxes))
		default:
			emit(event)
		}
	})
}

// marksAmongAsked looks only at the streams of the question, since marks compares each with all that there are.
func (n *node) marksAmongAsked(r call.Marks) call.Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := n.boxes
	defer func() { n.boxes = all }()
	n.boxes = map[mail.Stream]*box{}
	for _, name := range r.Streams {
		n.boxes[name] = all[name]
	}
	return n.marks(r)
}

func pageAfter(after address.Address, all []call.Unread) (page call.Listed) {
	var slots []address.Address
	boxes := map[address.Address]call.Unread{}
	for _, box := range all {
		if slot := stream.SlotOf(mail.Inbox, box.Stream); bytes.Compare(slot[:], after[:]) > 0 {
			slots, boxes[slot] = append(slots, slot), box
		}
	}
	slices.SortFunc(slots, func(a, b address.Address) int { return bytes.Compare(a[:], b[:]) })
	room := call.ListedBytes
	if after == (address.Address{}) {
		room = call.FirstListedBytes
	}
	for _, slot := range slots {
		page.Boxes, room = append(page.Boxes, boxes[slot]), room-call.ListedSize(boxes[slot].Stream)
		if room <= 0 {
			page.Next = slot
			break
		}
	}
	return page
}

// bufferedConn takes writes at once, as a kernel does, and sends them even after Close.
type bufferedConn struct {
	net.Conn
	queue  chan []byte
	closed context.Context
	close  context.CancelFunc
}

func (c bufferedConn) Write(p []byte) (int, error) {
	select {
	case c.queue <- bytes.Clone(p):
		return len(p), nil
	case <-c.closed.Done():
		return 0, net.ErrClosed
	}
}

func (c bufferedConn) Close() error {
	c.close()
	return nil
}

func (c bufferedConn) SetWriteDeadline(time.Time) error { return nil }

func (c bufferedConn) send() {
	defer c.Conn.Close()
	for len(c.queue) > 0 || c.closed.Err() == nil {
		select {
		case p := <-c.queue:
			_, _ = c.Conn.Write(p) // the reader is told of a failure
		case <-c.closed.Done():
		}
	}
}

// slowReader is bob on a line of 256 kbit/s each way.
func (w *world) slowReader() *client.Client {
	up, down := &line{kbits: 256}, &line{kbits: 256}
	w.through(func(string) (_, _ *line) { return up, down })
	dial := w.pool.Dial
	w.pool.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		buffered := bufferedConn{Conn: conn, queue: make(chan []byte, 1024)}
		buffered.closed, buffered.close = context.WithCancel(context.WithoutCancel(ctx))
		go buffered.send()
		return buffered, err
	}
	return w.connected(client.Config{Secret: bob()})
}

func (w *world) takeChecked(next func() (client.Letter, error, bool), count int) (letters []client.Letter) {
	w.Helper()
	for len(letters) < count {
		letter, err, ok := next()
		if !ok || err != nil || letter.Unchecked {
			w.Fatalf("after %d letters: error %v, unchecked %v", len(letters), err, letter.Unchecked)
		}
		letters = append(letters, letter)
	}
	return letters
}

// ackOnly is ack without the flush.
func (w *world) ackOnly(c *client.Client, letters ...client.Letter) {
	for _, letter := range letters {
		w.check(c.Ack(letter))
	}
}

func (w *world) unacknowledged() (streams int) {
	w.do(func() {
		for name, b := range w.boxes {
			if !name.IsRule() && b.released() < uint64(b.delivered) {
				streams++
			}
		}
	})
	return streams
}

func TestManyStreamsOnASlowLine(t *testing.T) {
	for name, test := range map[string]func(*world){
		"Drain": drainManyStreams, "DrainWithoutQuorum": drainManyStreamsWithoutQuorum,
		"Follow":           func(w *world) { followManyStreams(w, *manyStreams) },
		"FollowFewSenders": func(w *world) { followManyStreams(w, 20) },
		"Flush":            flushManyStreams, "List": listManyStreams, "EndlessList": listWithoutEnd,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				began := time.Now()
				test(w)
				t.Logf("it took %v", time.Since(began))
			})
		})
	}
}

// All the letters are parked, so each member is sent every cursor.
func drainManyStreams(w *world) {
	w.fill(2**manyStreams, 1)
	reader := w.slowReader()
	for _, silent := range w.members(bob())[1:3] {
		w.do(func() { silent.conduct = answering[call.Read](nil) })
	}
	next, stop := iter.Pull2(reader.Drain(w.within(time.Duration(*manyStreams) * 150 * time.Millisecond)))
	defer stop()
	w.takeChecked(next, 2**manyStreams)
	if _, err, more := next(); more {
		w.Fatalf("the drain does not end well: %v", err)
	}
	ctx, cancel := patience.WithTimeout(w.Context(), 3*time.Second)
	defer cancel()
	if missed, err := reader.Missed(ctx); missed != 0 || err != nil {
		w.Errorf("%d letters are missed, with error %v", missed, err)
	}
}

func drainManyStreamsWithoutQuorum(w *world) {
	w.fill(1000, 1000)
	reader := w.slowReader()
	for _, refusing := range w.members(bob())[1:4] {
		w.do(func() { refusing.conduct = answering[call.Read](call.Refused{Reason: mail.ErrOverloaded}) })
	}
	next, stop := iter.Pull2(reader.Drain(w.within(3 * time.Minute)))
	defer stop()
	w.takeChecked(next, 1000)
	if _, err, _ := next(); !errors.Is(err, client.ErrIncomplete) {
		w.Errorf("the drain ends with %v", err)
	}
}

func followManyStreams(w *world, senders int) {
	w.fill(*manyStreams, senders)
	reader := w.slowReader()
	next, stop := iter.Pull2(reader.Receive(w.within(2 * time.Hour)))
	defer stop()
	w.ackOnly(reader, w.takeChecked(next, *manyStreams)...)
	time.Sleep(time.Duration(*manyStreams) * 12 * time.Millisecond) // the line needs 7 ms for each
	if left := w.unacknowledged(); left > 0 {
		w.Fatalf("%d streams are not acknowledged", left)
	}
	for _, text := range []string{"first", "second", "third"} { // a further stream has the reader subscribe again
		w.check(w.post(text).Close())
		sent := time.Now()
		w.ackOnly(reader, w.takeChecked(next, 1)...)
		if took := time.Since(sent); took > 5*time.Second {
			w.Fatalf("the %s new letter took %v", text, took)
		}
	}
}

func flushManyStreams(w *world) {
	w.fill(*manyStreams/4, *manyStreams)
	reader := w.slowReader()
	next, stop := iter.Pull2(reader.Receive(w.within(time.Hour)))
	letters := w.takeChecked(next, *manyStreams/4)
	stop()
	w.ackOnly(reader, letters...)
	ctx, cancel := patience.WithTimeout(w.Context(), 3*time.Second)
	defer cancel()
	w.check(reader.Flush(ctx))
}

func listManyStreams(w *world) {
	w.fill(*manyStreams, *manyStreams)
	reader := w.slowReader()
	ctx, cancel := patience.WithTimeout(w.within(time.Hour), 30*time.Second)
	defer cancel()
	if box, err := reader.Mailbox(ctx); len(box.Unread) != *manyStreams || err != nil {
		w.Fatalf("%d senders are listed, with error %v", len(box.Unread), err)
	}
	w.check(reader.Block(ctx, client.IdentityOf(alice())))
	w.check(reader.Discard(ctx, func(client.Identity) bool { return true }))
	if left := w.unacknowledged(); left > 0 {
		w.Errorf("%d streams are not discarded", left)
	}
}

// Neither hostile pages nor honest repeats count as progress.
func listWithoutEnd(w *world) {
	members := w.members(bob())
	w.do(func() {
		members[0].conduct = answering[call.List](call.Listed{Next: address.Address{1}})
		members[1].conduct, members[2].conduct = members[0].conduct, answering[call.List](nil)
	})
	reader, began := w.connected(client.Config{Secret: bob()}), time.Now()
	ctx, cancel := patience.WithTimeout(w.within(time.Hour), 30*time.Second)
	defer cancel()
	if _, err := reader.Mailbox(ctx); err == nil || time.Since(began) > 35*time.Second {
		w.Errorf("after %v the listing ends with %v", time.Since(began), err)
	}
}

func TestTheLargestSubscriptionCrossesASlowLine(t *testing.T) {
	inWorld(t, func(w *world) {
		w.through(func(string) (_, _ *line) { return &line{kbits: 256}, new(line) })
		request := call.Read{
			Pass: mail.NewPass(w.chain.Network, bob(), quorum.PublicKey{}, time.Now()),
			Seen: make(call.Seen, call.MaxSeen),
		}
		next, stop := iter.Pull2(remote.New(w, w.members(bob())[0].url).Read(w.within(5*time.Minute), request))
		defer stop()
		_, err, _ := next()
		w.check(err)
	})
}
