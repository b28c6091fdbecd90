package livetest

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/lanternet/lanternet/client"
)

func closedPorts(l *live) {
	behindFirewall(l, func(context.Context) error { return errors.New("the port is closed") })
}

func silentPorts(l *live) {
	behindFirewall(l, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
}

// behindFirewall has a client that can dial only the first four nodes that it tries, where a quorum is five.
func behindFirewall(l *live, blocked func(context.Context) error) {
	var mu sync.Mutex
	open := map[string]bool{}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		if len(open) < 4 {
			open[address] = true
		}
		passes := open[address]
		mu.Unlock()
		if !passes {
			return nil, blocked(ctx)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	config := client.Config{Dir: l.dir}
	c := l.open(config)
	l.check(errors.Join(c.Connect(l.ctx), c.Close()))
	config.Transport = &client.Transport{DialContext: dial}
	defer config.Transport.CloseIdleConnections()
	c = l.open(config)
	sending, err := c.Send(l.ctx, c.Identity(), []byte("hello"))
	l.check(err)
	_, err = sending.Delivered(l.ctx)
	l.check(err)
	var read string
	for letter, err := range c.Drain(l.ctx) {
		l.check(err)
		read += string(letter.Payload)
	}
	l.contains(read, "hello")
}
