package livetest

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
)

// fourNodesUnderLimit starts four nodes, each under a limit on its descriptors.
func fourNodesUnderLimit(t *testing.T, descriptors int) *live {
	if testing.Short() {
		t.Skip("it starts 4 processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	l := &live{T: t, bin: build(t), ctx: ctx, dir: t.TempDir()}
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(l.bin, "limited"), Nodes: 4, Params: chain.DefaultParams()}
	config.Params.MinSeats, config.Params.SplitSeats, config.Params.MaxSeats, config.Params.Silence = 4, 6, 8, time.Hour
	l.check(os.WriteFile(config.Program, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %s/lanternet \"$@\"\n", descriptors, l.bin), 0o700))
	var err error
	l.net, err = localnet.Start(config)
	l.check(err)
	t.Cleanup(l.net.Close)
	_, err = l.net.Settle(ctx, func(int, int) {})
	l.check(err)
	return l
}

func TestIdleConnectionsCannotEndANode(t *testing.T) {
	slow.BesideIfRoom(t)
	for name, c := range map[string]struct {
		descriptors, connections int
		local                    bool
	}{
		"control":                          {4096, 1000, false},
		"strangers, under a limit of 1024": {1024, 1000, false},
		"this machine, under any limit":    {4096, 4200, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := fourNodesUnderLimit(t, c.descriptors)
			alice, bob, victim := l.open(client.Config{}), l.open(client.Config{}), l.net.Nodes()[1]
			hold := func(address string, count int, greeting string) {
				for i := range count {
					dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, byte(1+i%100))}}
					if c.local {
						dialer.LocalAddr = nil
					}
					if conn, err := dialer.Dial("tcp", address); err == nil {
						fmt.Fprint(conn, greeting)
						t.Cleanup(func() { conn.Close() })
					}
				}
			}
			l.check(alice.Connect(l.ctx))
			hold(strings.TrimPrefix(victim.API, "http://"), c.connections, "GET /nothing HTTP/1.1\r\nHost: node\r\n\r\n")
			hold(victim.Endpoint, 300, "")
			for range 200 { // enough for the store to need another file
				sending, err := alice.Send(l.ctx, bob.Identity(), make([]byte, 60_000))
				l.check(err)
				_, err = sending.Delivered(l.ctx)
				l.check(err)
			}
			if !l.net.Nodes()[1].Running {
				_, err := l.net.Settle(l.ctx, func(int, int) {})
				t.Error(err)
			}
		})
	}
}
