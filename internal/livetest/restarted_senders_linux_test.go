package livetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// Each message has its receipt before the next client is opened, as when the README's example is run again and again.
func orderHoldsAcrossRestartsWithoutState(l *live) {
	alice, bob, texts := secretIn("00"), secretIn("11"), numbers(10)
	for _, text := range texts {
		c := l.open(client.Config{Secret: alice})
		sending, err := c.Send(l.ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
		_, err = sending.Delivered(l.ctx)
		l.check(errors.Join(err, c.Close()))
	}
	l.check(l.misordered(bob, texts...))
}

// misordered returns an error unless a mailbox holds just these texts, in this order.
func (l *live) misordered(recipient *quorum.Secret, texts ...string) error {
	if read := l.drain(recipient); !slices.Equal(read, texts) {
		return fmt.Errorf("%q were read as %q", texts, read)
	}
	return nil
}

// No state is lost here, and no two programs run at once.
func orderHoldsBetweenSendAndGateway(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "1")
	g := l.gateway()
	g.outcome("2", client.IdentityOf(bob), "2")
	g.kill()
	l.lanternet(0, "", "send", "bob", "3")
	l.check(l.misordered(bob, "1", "2", "3"))
}

// backUp copies a directory, and returns what puts the copy in its place.
func (l *live) backUp(dir string) (restore func()) {
	copied := filepath.Join(l.TempDir(), "copy")
	l.check(os.CopyFS(copied, os.DirFS(dir)))
	return func() { l.check(errors.Join(os.RemoveAll(dir), os.Rename(copied, dir))) }
}

func restoredSenderClaimsNoOldReceipt(l *live) {
	l.name("me", "00")
	l.name("bob", "11")
	l.lanternet(0, "", "send", "bob", "hello")
	restore := l.backUp(l.stateOf("me", "send"))
	l.lanternet(0, "", "send", "bob", "open the door")
	l.lanternet(0, "", "recv", "bob", "--drain")
	restore()
	code, said := l.attempt("", nil, "send", "bob", "open the door")
	var failure error
	if out, _ := l.lanternet(0, "", "recv", "bob", "--drain"); code == 0 && out == "" {
		failure = fmt.Errorf("nothing new came to Bob, but send said: %s", said)
	}
	l.check(failure)
}

// The copy is made while a message is on its way. That and one more are delivered before the copy is restored.
func restoredSenderDeniesNoDelivery(l *live) {
	alice, bob := l.name("me", "00"), l.name("bob", "11")
	offline := &client.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("offline") }}
	c := l.open(client.Config{Secret: alice, Dir: l.stateOf("me", "send"), Transport: offline})
	_, err := c.Send(l.ctx, client.IdentityOf(bob), []byte("pay once"))
	l.check(errors.Join(err, c.Close()))
	restore := l.backUp(l.stateOf("me", "send"))
	l.lanternet(0, "", "send", "bob", "later")
	restore()
	var failure error
	if code, said := l.attempt("", nil, "send", "--resume"); code == exitRefused {
		failure = fmt.Errorf("the mailbox holds %q, but send exited with 4, for \"refused before acceptance\": %s", l.drain(bob), said)
	}
	l.check(failure)
}

func restoredSenderUndoesNoAcceptance(l *live) {
	l.name("me", "00")
	bob := l.name("bob", "10")
	l.lanternet(0, "", "send", "bob", "1")
	restore, restart := l.backUp(l.stateOf("me", "send")), l.stop(l.members(bob)[:3])
	l.lanternet(0, "", "send", "bob", "2", "--accepted")
	restore()
	l.lanternet(exitSaved, "", "send", "bob", "another 2", "--timeout", "3s") // it waits for the accepted one
	restart()
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	for deadline := time.Now().Add(30 * time.Second); len(l.drain(bob)) < 2 && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	l.holds(bob, "1", "2")
	l.lanternet(0, "", "send", "--resume")
	l.check(l.misordered(bob, "1", "2", "another 2"))
}

// Exactly the messages that Send took must arrive, each once, through closes and cancelled reads at any moment.
func concurrentSendsAndACloseLoseNothing(l *live) {
	sending, reading := client.Config{Secret: secretIn("00"), Dir: l.TempDir()}, client.Config{Secret: secretIn("11"), Dir: l.TempDir()}
	var mu sync.Mutex
	var read []string
	taken := map[uint64]string{}
	for round := range 100 {
		sender, reader := l.open(sending), l.open(reading)
		var group sync.WaitGroup
		for caller := range 8 {
			group.Go(func() {
				for i := range 10 {
					text := fmt.Sprint(round, caller, i)
					if s, err := sender.Send(l.ctx, reader.Identity(), []byte(text)); err == nil {
						mu.Lock()
						taken[s.Number] = text
						mu.Unlock()
					}
				}
			})
		}
		group.Go(func() { time.Sleep(rand.N(30 * time.Millisecond)); _ = sender.Close() })
		for range 3 {
			ctx, cancel := context.WithTimeout(l.ctx, rand.N(30*time.Millisecond))
			for letter, err := range reader.Drain(ctx) {
				if err == nil {
					read = append(read, string(letter.Payload))
					l.check(reader.Ack(letter))
				}
			}
			cancel()
		}
		group.Wait()
		l.check(reader.Close())
	}
	sender, reader := l.open(sending), l.open(reading)
	for pending := true; pending; { // the mailbox is too small for all that is left
		pending = len(sender.Pending()) > 0
		for letter, err := range reader.Drain(l.ctx) {
			l.check(errors.Join(err, reader.Ack(letter)))
			read = append(read, string(letter.Payload))
		}
	}
	l.Logf("%d messages were taken, and %d read", len(taken), len(read))
	for i := range max(len(taken), len(read)) {
		if i >= len(read) || read[i] != taken[uint64(i+1)] {
			l.Fatalf("message %d is missing or out of place", i+1)
		}
	}
}
