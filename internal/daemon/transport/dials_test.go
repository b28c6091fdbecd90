package transport

import (
	"net"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Anyone can have a node dial any key at any endpoint, by naming them as the source of a parcel.

// tarpit returns an endpoint that takes connections and never answers.
func tarpit(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestDialsThatHangDoNotKeepANodeFromDialling(t *testing.T) {
	a, b, endpoint := newParty(t, func(l *limits) { l.dials = 8 }), newParty(t, nil), tarpit(t)
	for range 20 {
		a.Send(chain.Contact{Key: quorum.GenerateSecret().Public(), Endpoint: endpoint}, [][]byte{{1}})
	}
	exchange(t, a, b, []byte("hello"))
}

func TestAFalseEndpointDoesNotHideAPeer(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	a.Send(chain.Contact{Key: b.contact.Key, Endpoint: listener.Addr().String()}, [][]byte{[]byte("hello")})
	hanging, err := listener.Accept()
	must(t, err)
	defer hanging.Close()
	exchange(t, a, b, []byte("hello"))
}

func TestConnectionsThatANodeWasMadeToDialAreBounded(t *testing.T) {
	a := newParty(t, func(l *limits) { l.inbound = 4 })
	for range 12 {
		exchange(t, a, newParty(t, nil), []byte("hello"))
	}
	eventually(t, "the cap holds", func() bool { return a.Stats().Connections <= 4 })
}

// Anyone can have an anchor probe any endpoint, by applying for a ticket.
func TestProbesThatHangDoNotKeepANodeFromProbing(t *testing.T) {
	a, b, endpoint := newParty(t, func(l *limits) { l.dials = 8 }), newParty(t, nil), tarpit(t)
	for range 20 {
		a.Probe(chain.Contact{Key: quorum.GenerateSecret().Public(), Endpoint: endpoint})
	}
	a.Probe(b.contact)
	if got := next(t, a.reached); got != b.contact {
		t.Errorf("reached %v", got)
	}
}
