package bench

import (
	"context"
	"net"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/trial"
)

// transport returns the connections for a party.
func (l *load) transport(p *trial.Party) *client.Transport {
	l.mu.Lock()
	defer l.mu.Unlock()
	key, pool := p.Key, [2]int{p.Host, l.Pool(p)}
	if l.transports[pool] == nil {
		t := client.NewTransport()
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			node := l.fleet.keyAt(address)
			return l.dial(ctx, network, address, l.Plan.RTT.OneWay(key, node), l.Plan.RTT.OneWay(node, key))
		}
		l.transports[pool] = t
	}
	return l.transports[pool]
}

// dial makes a connection whose bytes take some time each way, as does its handshake.
func (l *load) dial(ctx context.Context, network, address string, out, back time.Duration) (net.Conn, error) {
	sleepUntil(ctx, l.after(out+back))
	far, err := (&net.Dialer{Timeout: 5 * time.Second, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	far = l.packets.Watch(far)
	if h := &l.Plan.Hardware; out+back == 0 && h.Jitter == 0 && h.Loss == 0 {
		return far, nil
	}
	return delay(far, l.arrival(out), l.arrival(back)), nil
}

// arrival returns a function that draws when bytes arrive, on a line that takes some time at best.
func (l *load) arrival(least time.Duration) func() time.Time {
	return func() time.Time { return l.after(least + l.Plan.Hardware.Delay(process.Random, 2*least)) }
}

// after returns when something that takes a while to travel arrives. The last reading is not timed, and need not wait.
func (l *load) after(d time.Duration) time.Time {
	if l.draining.Load() {
		return time.Now()
	}
	return time.Now().Add(d)
}
