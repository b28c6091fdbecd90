package node

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// dialler is a machine that sends one frame where it is told to, and reports all its inputs.
type dialler struct {
	to       chain.Contact
	listed   string
	endpoint string // the node's own, if not its listener's
	heard    chan core.Input
	turned   chan struct{}
}

func (d *dialler) Step(_ time.Time, in core.Input) {
	switch in.(type) {
	case core.Frame, core.Lost:
		d.heard <- in
	}
}

func (d *dialler) Flush(now time.Time) (effects core.Effects) {
	if effects.Listing = d.listed; d.to.Endpoint != "" {
		effects.Sends, d.to = []core.Send{{To: d.to, Data: []byte("hello")}}, chain.Contact{}
	}
	effects.WakeAt = now.Add(10 * time.Millisecond)
	select {
	case d.turned <- struct{}{}:
	default:
	}
	return effects
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// runDialler runs the machine in a daemon, and returns the node's key once it has had a turn.
func runDialler(t *testing.T, network *chain.Network, peers net.Listener, d *dialler, seeds ...chain.Contact) (key quorum.PublicKey) {
	d.heard, d.turned = make(chan core.Input, 16), make(chan struct{}, 1)
	config := Config{
		Dir: Dir(t.TempDir()), Network: network, Peers: peers, Admin: listen(t), Endpoint: cmp.Or(d.endpoint, peers.Addr().String()), Seeds: seeds, Log: slog.New(slog.DiscardHandler),
	}
	config.Seams.Machine = func(told core.Config, _ kv.Store, _ time.Time) (core.Machine, error) {
		key = told.Secret.Public()
		return d, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- Run(ctx, config) }()
	t.Cleanup(func() { cancel(); must(t, next(t, done)) })
	next(t, d.turned)
	next(t, d.turned) // by when the first turn has had its effects
	return key
}

// passOn has a listener hand every connection on to an endpoint, byte for byte.
func passOn(listener net.Listener, to string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		if out, err := net.Dial("tcp", to); err == nil {
			go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
			go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
		}
	}
}

// A captured section can list any key at any endpoint, and its neighbours dial that. A middleman there passes the handshake on.
func TestACapturedSectionCannotSayWhereAnotherNeighboursMemberListens(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ listed, seed, connects bool }{
		"another section's census names it": {},
		"the node's own census names it":    {listed: true, connects: true},
		"the operator has given it":         {seed: true, connects: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, peers, middleman := testNetwork(t, "middleman"), listen(t), listen(t)
			go passOn(middleman, peers.Addr().String())
			honest, seeds := new(dialler), []chain.Contact(nil)
			if c.listed {
				honest.listed = middleman.Addr().String()
			}
			neighbour := &dialler{to: chain.Contact{Key: runDialler(t, network, peers, honest), Endpoint: middleman.Addr().String()}}
			if c.seed {
				seeds = append(seeds, neighbour.to)
			}
			runDialler(t, network, listen(t), neighbour, seeds...)
			select {
			case <-honest.heard:
				if !c.connects {
					t.Error("the two are connected through the middleman")
				}
			case <-neighbour.heard:
				if c.connects {
					t.Error("the frame is lost")
				}
			case <-time.After(time.Minute):
				t.Error("the dial neither failed nor succeeded")
			}
		})
	}
}
