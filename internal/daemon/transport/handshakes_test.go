package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// lateFinish is a way to a party on which all that a dialler sends after its ClientHello waits for release, as if a packet
// had been lost. In TLS 1.3 the dialler then has its connection, and the listener does not.
func lateFinish(t *testing.T, to *party) (via chain.Contact, release func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	released := make(chan struct{})
	go func() {
		defer listener.Close()
		near, err := listener.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far, err := net.Dial("tcp", to.contact.Endpoint)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		var header [5]byte
		_, _ = io.ReadFull(near, header[:])
		_, _ = far.Write(header[:])
		_, _ = io.CopyN(far, near, int64(header[3])<<8|int64(header[4]))
		select {
		case <-released:
			_, _ = io.Copy(far, near)
		case <-t.Context().Done():
		}
	}()
	return chain.Contact{Key: to.contact.Key, Endpoint: listener.Addr().String()}, func() { close(released) }
}

func TestAHandshakeThatEndsLateIsNotTakenForARestart(t *testing.T) {
	for name, late := range map[string]bool{"in order": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			a, b := newParty(t, func(l *limits) { l.strangerIdle = 0 }), newParty(t, nil)
			goodbye := func() {
				eventually(t, "a says goodbye", func() bool {
					a.trimTo(0, false)
					a.mu.Lock()
					defer a.mu.Unlock()
					p := a.peers[b.contact.Key]
					return p == nil || p.conn == nil || p.conn.leaving.Load()
				})
			}
			got := map[string]bool{}
			via, release := lateFinish(t, b)
			a.Send(via, [][]byte{[]byte("first")})
			eventually(t, "a has its first connection", func() bool { return a.Connected(b.contact.Key) })
			if goodbye(); !late {
				release()
				got[string(next(t, b.frames).frame)] = true
				eventually(t, "the first is closed", func() bool { return a.Stats().Connections+b.Stats().Connections == 0 })
			}

			// The two make a second connection and close it, and then a third, on which one frame waits behind another.
			exchange(t, b, a, []byte("second"))
			goodbye()
			eventually(t, "the second is closed", func() bool { return !a.Connected(b.contact.Key) && !b.Connected(a.contact.Key) })
			exchange(t, a, b, []byte("third"))
			before := b.Stats().Received
			a.Send(b.contact, [][]byte{[]byte("fourth")})
			eventually(t, "b has read the fourth frame", func() bool { return b.Stats().Received > before })
			a.Send(b.contact, [][]byte{[]byte("fifth")})

			if late {
				release()
				eventually(t, "b has had all three connections", func() bool { return b.Stats().Handshakes == 3 })
			}
			for timeout := time.After(10 * time.Second); len(got) < 3; {
				select {
				case f := <-b.frames:
					got[string(f.frame)] = true
				case <-timeout:
					t.Fatalf("of the first, fourth and fifth frames only these came: %v, and %d losses were reported", got, len(a.lost)+len(b.lost))
				}
			}
			if len(a.lost)+len(b.lost) > 0 {
				t.Errorf("%d losses were reported", len(a.lost)+len(b.lost))
			}
		})
	}
}
