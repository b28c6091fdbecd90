package bench

import (
	"bytes"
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
	outer, inner := net.Pipe()
	go l.delay(far, inner, out)
	go l.delay(inner, far, back)
	return outer, nil
}

// after returns when something that takes a while to travel arrives. The last reading is not timed, and need not wait.
func (l *load) after(d time.Duration) time.Time {
	if l.draining.Load() {
		return time.Now()
	}
	return time.Now().Add(d)
}

// delay copies bytes, each some time after it came and in order, and then closes both ends.
func (l *load) delay(to, from net.Conn, by time.Duration) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	inFlight := make(chan chunk, 256)
	go func() {
		defer close(inFlight)
		for buf := make([]byte, 16<<10); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			inFlight <- chunk{l.after(by + l.Plan.Hardware.Delay(process.Random, 2*by)), bytes.Clone(buf[:n])}
		}
	}()
	for c := range inFlight {
		time.Sleep(time.Until(c.due))
		if _, err := to.Write(c.data); err != nil {
			_ = from.Close() // which ends the reading, and so this loop
		}
	}
	_, _ = to.Close(), from.Close()
}
