package transport

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/datagram"
	wire "github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func greeting() []byte {
	m := &wire.Greeting{Token: 1}
	m.Pad(1000)
	return wire.Encode(m)
}

var (
	certified = wire.Encode(&wire.Certified{Token: 1, Attestation: mail.Attestation{Claim: mail.Claim{Box: mail.Outbox}}})
	receipt   = wire.Encode(&wire.Receipt{Token: 1, Attestation: mail.Attestation{Claim: mail.Claim{Box: mail.Inbox}}})
)

// patient keeps a busy machine from passing for a lossy network.
func patient(l *limits) { l.resend = patience }

func udpParty(t testing.TB, tweak func(*limits)) *party {
	for {
		if p := newParty(t, tweak); p.udp.socket != nil { // or another program has the port
			return p
		}
	}
}

// deal plays what follows a parcel. Only the destination knows an endpoint.
func deal(t testing.TB, source, destination *party) {
	t.Helper()
	exchange(t, destination, source, greeting())
	source.Send(chain.Contact{Key: destination.contact.Key}, [][]byte{certified})
	if got := next(t, destination.frames); got.from != source.contact.Key || len(got.frame) != len(certified) {
		t.Fatalf("got %d bytes from %v", len(got.frame), got.from)
	}
	exchange(t, destination, source, receipt)
}

func TestWhatFollowsAParcelNeedsNoConnection(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "localhost"} {
		source, destination := udpParty(t, patient), udpParty(t, patient)
		source.contact.Endpoint = strings.Replace(source.contact.Endpoint, "127.0.0.1", host, 1)
		if deal(t, source, destination); source.Stats().Handshakes > 0 {
			t.Errorf("there was a handshake with %s", host)
		}
		// Anything else still finds its way to a node that is known only by its datagram.
		source.Send(chain.Contact{Key: destination.contact.Key}, [][]byte{[]byte("other")})
		if next(t, destination.frames); destination.Stats().Handshakes != 1 {
			t.Error("it needed no connection")
		}
	}
}

func TestItStillArrivesWhereUDPIsBlocked(t *testing.T) {
	for blocked := range 2 {
		parties := []*party{udpParty(t, nil), udpParty(t, nil)}
		must(t, parties[blocked].udp.socket.Close())
		if deal(t, parties[0], parties[1]); len(parties[0].lost)+len(parties[1].lost) > 0 {
			t.Error("a loss was reported")
		}
	}
}

func TestALostAnswerComesOverTLS(t *testing.T) {
	source, destination := udpParty(t, nil), udpParty(t, patient)
	exchange(t, destination, source, greeting())
	must(t, destination.udp.socket.Close())
	source.Send(chain.Contact{Key: destination.contact.Key}, [][]byte{certified})
	next(t, destination.frames)
}

func TestADatagramIsTrustedWithLittle(t *testing.T) {
	a := udpParty(t, nil)
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(a.contact.Endpoint)))
	must(t, err)
	defer socket.Close()
	a.mu.Lock()
	a.udp.own = netip.Addr{} // so that it seems to come from another machine
	a.mu.Unlock()
	secret := quorum.GenerateSecret()
	post := datagram.New(secret, a.identity.name)
	send := func(frame []byte) {
		d, _ := post.Seal(time.Now(), a.contact.Key, netip.AddrPort{}, frame, true)
		_, err := socket.Write(d)
		must(t, err)
	}
	send(wire.Encode(&wire.Ping{}))
	send(append(greeting(), wire.Encode(&wire.Ping{})...))
	send(receipt)
	if got := next(t, a.frames); len(got.frame) != len(receipt) || a.HostOf(got.from) != unproved {
		t.Errorf("took %d bytes from %v", len(got.frame), a.HostOf(got.from))
	}
	// Once such senders have had their share of the node's time, an honest one is left to use TLS.
	a.Pause(secret.Public(), 10*time.Second)
	honest := udpParty(t, nil)
	if exchange(t, honest, a, greeting()); a.Stats().Handshakes != 1 {
		t.Error("a datagram was taken during the pause")
	}
}

// BenchmarkDirect times both ends of what follows a parcel, between nodes that have never met and that have. Run it with -benchtime 400x -cpu 1.
func BenchmarkDirect(b *testing.B) {
	for _, name := range []string{"datagrams/cold", "datagrams/warm", "TLS/cold", "TLS/warm"} {
		b.Run(name, func(b *testing.B) {
			var pairs [][2]*party
			for range b.N {
				pair := [2]*party{udpParty(b, nil), udpParty(b, nil)}
				for _, p := range pair {
					if strings.HasPrefix(name, "TLS") {
						p.udp.close()
						p.udp.socket = nil
					}
				}
				if pairs = append(pairs, pair); strings.HasSuffix(name, "warm") {
					deal(b, pair[0], pair[1])
				}
			}
			b.ResetTimer()
			for _, pair := range pairs {
				deal(b, pair[0], pair[1])
			}
		})
	}
}
