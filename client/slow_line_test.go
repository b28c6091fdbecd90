package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// line is one direction of a client's connection to the Internet, which all its calls share.
type line struct {
	kbits int // each second, or 0 for no limit
	mu    sync.Mutex
	free  time.Time
}

const packet = 1400

func (l *line) needs(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(l.kbits)
}

func (l *line) carry(bytes int) {
	if l.kbits == 0 {
		return
	}
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + l.needs(bytes)
	l.free = time.Now().Add(wait)
	l.mu.Unlock()
	time.Sleep(wait)
}

type lineConn struct {
	net.Conn
	up, down *line
}

func (c lineConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packet)])
	c.down.carry(n)
	return n, err
}

func (c lineConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, packet) {
		c.up.carry(len(piece))
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// through has all further connections take the lines that it is given for their addresses.
func (w *world) through(lines func(address string) (up, down *line)) {
	w.pool.CloseIdle()
	time.Sleep(time.Second)
	w.pool.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, address)
		up, down := lines(address)
		return lineConn{conn, up, down}, err
	}
}

const largeLetters, largeLetter = 20, 60_000

func (w *world) sendLarge(c *client.Client, count int) (texts []string) {
	var last *client.Sending
	for i := range count {
		texts = append(texts, fmt.Sprintf("%*d", largeLetter, i))
		last = w.send(c, texts[i])
	}
	w.delivered(last, 2*time.Minute)
	w.check(c.Close())
	return texts
}

func TestASlowLineIsKeptFullOfNewMail(t *testing.T) {
	for _, kbits := range []int{256, 2000} {
		for _, how := range []string{"send", "drain", "follow"} {
			t.Run(fmt.Sprint(how, kbits), func(t *testing.T) {
				inWorld(t, func(w *world) {
					slow := &line{kbits: kbits}
					if how == "send" {
						w.through(func(string) (_, _ *line) { return slow, new(line) })
					}
					began := time.Now()
					texts := w.sendLarge(w.open(client.Config{Secret: alice()}), largeLetters)
					if how != "send" {
						w.through(func(string) (_, _ *line) { return new(line), slow })
						reader := w.connected(client.Config{Secret: bob()})
						letters := reader.Drain(w.within(2 * time.Minute))
						if how == "follow" {
							letters = first(len(texts), reader.Receive(w.within(2*time.Minute)))
						}
						began = time.Now()
						w.expect(letters, texts...)
					}
					if took, needed := time.Since(began), slow.needs(largeLetters*largeLetter); took > needed*3/2 {
						t.Errorf("it took %v, where the line needs %v", took, needed)
					}
				})
			})
		}
	}
}

func TestAMemberThatTricklesHoldsNoReader(t *testing.T) {
	inWorld(t, func(w *world) {
		nearest := w.members(bob())[0]
		texts := w.sendLarge(w.open(client.Config{Secret: alice()}), 2)
		w.through(func(address string) (_, _ *line) {
			if host, _, _ := net.SplitHostPort(address); nearest.url == "http://"+host {
				return new(line), &line{kbits: 64}
			}
			return new(line), new(line)
		})
		w.expect(w.connected(client.Config{Secret: bob()}).Drain(w.within(5*time.Second)), texts...)
	})
}
