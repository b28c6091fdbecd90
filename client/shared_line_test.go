package client_test

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// readersOnOneTransport returns connected clients of bob's.
func (w *world) readersOnOneTransport(count int) (readers []*client.Client) {
	config := client.Config{
		Network: w.chain.Network, Transport: client.TransportOver(w), Secret: bob(), Reader: client.Onlooker,
	}
	for range count {
		c, err := client.Open(config)
		w.must(err)
		w.Cleanup(func() { _ = c.Close() })
		w.must(c.Connect(w.within(time.Minute)))
		readers = append(readers, c)
	}
	return readers
}

// readsInTime has a client drain or follow until it has had so many letters.
func (w *world) readsInTime(c *client.Client, how string, count int, limit time.Duration) {
	letters := c.Drain(w.within(limit))
	if how == "follow" {
		letters = first(count, c.Receive(w.within(limit)))
	}
	read := 0
	for _, err := range letters {
		if err != nil {
			w.Errorf("after %d letters: %v", read, err)
			return
		}
		read++
	}
	if read != count {
		w.Errorf("it read %d letters of %d", read, count)
	}
}

func TestReadingsShareASlowLine(t *testing.T) {
	for _, c := range []struct{ readings, letters, kbits int }{{2, 20, 256}, {4, 8, 256}, {20, 3, 1000}, {40, 1, 256}} {
		for _, how := range []string{"drain", "follow"} {
			t.Run(fmt.Sprint(how, c.readings), func(t *testing.T) {
				inWorld(t, func(w *world) {
					slow := &line{kbits: c.kbits}
					w.sendLarge(w.open(client.Config{Secret: alice()}), c.letters)
					w.through(func(string) (_, _ *line) { return new(line), slow })
					limit := 2 * slow.needs(c.readings*c.letters*largeLetter)
					var all sync.WaitGroup
					for _, reader := range w.readersOnOneTransport(c.readings) {
						all.Go(func() { w.readsInTime(reader, how, c.letters, limit) })
					}
					all.Wait()
				})
			})
		}
	}
}

// The clients of a gateway start together, and each fetches the same proofs of a section with some history.
func TestManyClientsStartOnASlowLineWithLittleWaste(t *testing.T) {
	if testing.Short() {
		t.Skip("it checks thousands of links")
	}
	const clients, letters, links = 30, 2, 120
	inWorld(t, func(w *world) {
		w.grow(func(b *chaintest.Builder) {
			for range links {
				b.Change(b.Head(client.IdentityOf(bob()).Address()))
			}
		})
		slow := &line{kbits: 512}
		w.sendLarge(w.open(client.Config{Secret: alice()}), letters)
		w.through(func(string) (_, _ *line) { return new(line), slow })
		config := client.Config{
			Network: w.chain.Network, Transport: client.TransportOver(w), Secret: bob(), Reader: client.Onlooker,
		}
		began := time.Now()
		var all sync.WaitGroup
		for range clients {
			c, err := client.Open(config)
			w.must(err)
			w.Cleanup(func() { _ = c.Close() })
			all.Go(func() { w.readsInTime(c, "follow", letters, 10*time.Minute) })
		}
		all.Wait()
		took, needed := time.Since(began), slow.needs(clients*letters*largeLetter)
		knownbug.Expect(w, "HG99", "it took", knownbug.If(took > needed*3/2, "it took %v, for %v of mail", took, needed))
	})
}

// Four streams make pages of the largest size, which take over 15 s.
func TestAReaderRecoversFromACutOfItsSlowLine(t *testing.T) {
	const streams, letters, cut = 4, 6, 10 * time.Second
	for _, how := range []string{"drain", "follow"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				for n := range streams {
					w.sendLarge(w.open(client.Config{Secret: secretIn(fmt.Sprintf("%03b", n))}), letters)
				}
				slow := &line{kbits: 256}
				w.through(func(string) (_, _ *line) { return new(line), slow })
				reader := w.connected(client.Config{Secret: bob()})
				time.AfterFunc(5*time.Second, func() {
					slow.mu.Lock()
					defer slow.mu.Unlock()
					slow.free = time.Now().Add(cut)
				})
				w.readsInTime(reader, how, streams*letters, cut+slow.needs(streams*letters*largeLetter)*3/2)
			})
		})
	}
}

// The member sends fast enough to make the line seem busy, and would need ten minutes for all the readings.
func TestAMemberThatKeepsAFastLineBusyHoldsNoCrowdOfReadings(t *testing.T) {
	for _, how := range []string{"drain", "follow"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				nearest, trickle := w.members(bob())[0], &line{kbits: 160}
				w.sendLarge(w.open(client.Config{Secret: alice()}), 5)
				w.through(func(address string) (_, _ *line) {
					if host, _, _ := net.SplitHostPort(address); nearest.url == "http://"+host {
						return new(line), trickle
					}
					return new(line), new(line)
				})
				var all sync.WaitGroup
				for _, reader := range w.readersOnOneTransport(40) {
					all.Go(func() { w.readsInTime(reader, how, 5, 30*time.Second) })
				}
				all.Wait()
			})
		})
	}
}
