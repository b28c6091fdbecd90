package node

import (
	"net"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/quorum"
)

// The machine has been given an endpoint on loopback, as anybody can do with a parcel.
func TestANodeOfAPublicNetworkDialsNoPrivateAddressUnlessItIsGiven(t *testing.T) {
	for _, c := range []struct {
		host           string
		given, dialled bool
	}{{"127.0.0.1", false, false}, {"localhost", false, false}, {"0.0.0.0", false, false}, {"::ffff:127.0.0.1", false, false}, {"127.0.0.1", true, true}} {
		victim, reached := listen(t), make(chan struct{})
		go func() {
			if conn, err := victim.Accept(); err == nil {
				close(reached)
				_ = conn.Close()
			}
		}()
		_, port, _ := net.SplitHostPort(victim.Addr().String())
		d := &dialler{to: chain.Contact{Key: quorum.NewSecret([32]byte{9}).Public(), Endpoint: net.JoinHostPort(c.host, port)}, endpoint: "198.51.100.1:7420"}
		var seeds []chain.Contact
		if c.given {
			seeds = append(seeds, d.to)
		}
		runDialler(t, networkAt(t, "public", publicAnchor), listen(t), d, seeds...)
		if _, lost := next(t, d.heard).(core.Lost); !lost {
			t.Fatal("the dial has not failed")
		}
		dialled := false
		select {
		case <-reached:
			dialled = true
		default:
		}
		if dialled != c.dialled {
			t.Errorf("%+v: it is dialled: %v", c, dialled)
		}
	}
}
