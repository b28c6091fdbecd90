package livetest

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// poisonable is a real machine with a planted bug: on one frame it deletes all its mail, and then panics.
type poisonable struct {
	core.Machine
	store  kv.Store
	struck func()
}

func (p poisonable) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); !ok || string(frame.Data) != "poison" {
		p.Machine.Step(now, in)
		return
	}
	var keys [][]byte
	p.store.Scan(kv.Key(kv.Bodies), kv.Beyond(kv.Key(kv.Bodies)), func(key, _ []byte) bool { keys = append(keys, bytes.Clone(key)); return true })
	for _, key := range keys {
		p.store.Delete(key)
	}
	p.struck()
	panic("a planted bug")
}

func TestASectionOutlivesAFrameOnWhichAllItsMembersPanic(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	l := &live{T: t, ctx: ctx, dir: t.TempDir()}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		l.check(err)
		return listener
	}
	founding := genesis.Config{Name: "panics", Params: chain.DefaultParams(), Scheme: quorum.Ed25519(), Now: time.Now()}
	founding.Params.MinSeats, founding.Params.SplitSeats, founding.Params.MaxSeats = 4, 6, 8
	configs, struck := make([]node.Config, 4), make(chan bool, 100)
	for i := range configs {
		configs[i] = node.Config{Dir: node.Dir(t.TempDir()), Peers: listen(), API: listen()}
		founding.Nodes = append(founding.Nodes, genesis.Node{
			Secret: quorum.GenerateSecret(), Endpoint: configs[i].Peers.Addr().String(), API: "http://" + configs[i].API.Addr().String(), Address: address.Address{byte(i)}, Anchor: i == 0,
		})
	}
	formed, err := genesis.New(founding)
	l.check(err)
	l.net = &localnet.Net{Network: formed.Network}
	l.check(node.WriteKey(configs[0].Dir.AnchorFile(), formed.Anchor(founding.Nodes[0].Secret.Public())))
	for i, config := range configs {
		l.check(config.Dir.Seed(formed.Network, founding.Nodes[i].Secret, func(store kv.Store) error { return core.Settle(formed.Network, store, formed.Settled(i)) }))
		config.Network = formed.Network
		config.Seams.Machine = func(c core.Config, store kv.Store, now time.Time) (core.Machine, error) {
			machine, err := core.New(c, store, now)
			return poisonable{machine, store, func() { struck <- true }}, err
		}
		running.Go(func() {
			if err := node.Run(ctx, config); err != nil {
				t.Error(err)
			}
		})
	}
	alice, bob := l.open(client.Config{}), quorum.GenerateSecret()
	deliver := func(text string) {
		sending, err := alice.Send(ctx, client.IdentityOf(bob), []byte(text))
		l.check(err)
		_, err = sending.Delivered(ctx)
		l.check(err)
	}
	deliver("before")

	identity, err := transport.NewIdentity(formed.Network.ID, quorum.GenerateSecret())
	l.check(err)
	stranger := transport.New(identity, listen(), deaf{}, slog.New(slog.DiscardHandler))
	defer stranger.Close()
	for _, n := range founding.Nodes {
		stranger.Send(chain.Contact{Key: n.Secret.Public(), Endpoint: n.Endpoint}, slices.Repeat([][]byte{[]byte("poison")}, 10))
	}
	for range configs {
		select {
		case <-struck:
		case <-ctx.Done():
			t.Fatal("not all the members have panicked")
		}
	}
	deliver("after")
	if texts := l.drain(bob); !slices.Equal(texts, []string{"before", "after"}) || len(struck) > 0 {
		t.Errorf("the mailbox has %q, and there were %d more panics", texts, len(struck))
	}
}
