package livetest

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// tcpMiddleman passes bytes between two nodes, which it cannot read. Once it swallows, it still takes all that they send.
type tcpMiddleman struct {
	swallows atomic.Bool
	conns    atomic.Int64
}

func (m *tcpMiddleman) listen(l *live, to chain.Contact) chain.Contact {
	listener, err := (&net.ListenConfig{}).Listen(l.ctx, "tcp", "127.0.0.9:0")
	l.check(err)
	context.AfterFunc(l.ctx, func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}).Dial("tcp", to.Endpoint)
			if err != nil {
				_ = near.Close()
				continue
			}
			m.conns.Add(1)
			end := sync.OnceFunc(func() { _, _, _ = near.Close(), far.Close(), m.conns.Add(-1) })
			context.AfterFunc(l.ctx, end)
			go m.pass(near, far, end)
			go m.pass(far, near, end)
		}
	}()
	return chain.Contact{Key: to.Key, Endpoint: listener.Addr().String()}
}

func (m *tcpMiddleman) pass(to io.Writer, from io.Reader, end func()) {
	defer end()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err == nil && !m.swallows.Load() {
			_, err = to.Write(buffer[:n])
		}
		if err != nil {
			return
		}
	}
}

// A stranger, with no seat, no secret and no place on any route, sends each member of a section one frame. It holds an empty parcel
// in the name of each member of a distant section, with an endpoint of the stranger's that passes the handshake on to that member.
func TestAStrangerCannotGetBetweenTwoSections(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	bin := build(t)
	for name, swallows := range map[string]bool{"it passes everything on": false, "it swallows everything": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			l := &live{T: t, net: start(t, bin), bin: bin, ctx: ctx, dir: t.TempDir()}
			alice, bob := secretIn("01"), secretIn("10")
			var middle tcpMiddleman
			var sources []chain.Contact
			for _, n := range l.members(alice) {
				sources = append(sources, middle.listen(l, n.Contact))
			}
			identity, err := transport.NewIdentity(l.net.Network.ID, quorum.GenerateSecret())
			l.check(err)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			l.check(err)
			stranger := transport.New(identity, listener, deaf{}, slog.New(slog.DiscardHandler))
			defer stranger.Close()
			for _, n := range l.members(bob) {
				var packets []peer.Message
				for _, source := range sources {
					parcel := &peer.Parcel{From: source}
					parcel.Stream.Recipient = n.Address
					packets = append(packets, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: n.Address, Passed: true})
				}
				stranger.Send(n.Contact, [][]byte{peer.Encode(packets...)})
			}
			time.Sleep(3 * time.Second)
			middle.swallows.Store(swallows)
			t.Logf("%d of the %d connections between the sections pass through the stranger", middle.conns.Load(), len(sources)*len(l.members(bob)))

			sending, err := l.open(client.Config{Secret: alice}).Send(ctx, client.IdentityOf(bob), []byte("hello"))
			l.check(err)
			_, err = sending.Accepted(ctx)
			l.check(err)
			began := time.Now()
			waiting, stop := context.WithTimeout(ctx, 2*time.Minute)
			defer stop()
			if _, err = sending.Delivered(waiting); err != nil || time.Since(began) > 30*time.Second {
				t.Errorf("%v after the message was accepted, the error is: %v", time.Since(began).Round(time.Second), err)
			}
		})
	}
}
