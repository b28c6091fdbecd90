package livetest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// It guards against a cure for unsigned answers that puts each client's own address into a member's URL.
func TestClientsThatShareATransportShareItsConnections(t *testing.T) {
	t.Parallel()
	const clients = 400
	l := fourNodesUnderLimit(t, 4096)
	var dials, served atomic.Int32
	transport := &client.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, 1)}}).DialContext(ctx, network, address)
	}}
	defer transport.CloseIdleConnections()
	var group sync.WaitGroup
	for range clients {
		c := l.open(client.Config{Transport: transport})
		group.Go(func() {
			for range c.Drain(l.ctx) {
				return // there is no mail, so this is an error
			}
			served.Add(1)
		})
		time.Sleep(20 * time.Millisecond)
	}
	group.Wait()
	if dials.Load() > 8 || served.Load() < clients {
		t.Errorf("%d clients made %d connections to 4 nodes, and %d could read their mailboxes", clients, dials.Load(), served.Load())
	}
}
