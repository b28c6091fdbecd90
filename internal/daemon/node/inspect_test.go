package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// watched is a parrot on a real store, with an API and an admin port. A parrot answers no call for its status.
type watched struct {
	api, admin string
	receiver   chan transport.Receiver
}

func startWatched(t *testing.T, fault errorfs.InjectorFunc) watched {
	listeners := [3]net.Listener{listen(t), listen(t), listen(t)}
	w := watched{"http://" + listeners[1].Addr().String(), "http://" + listeners[2].Addr().String(), make(chan transport.Receiver, 1)}
	config := Config{Dir: Dir(t.TempDir()), Network: testNetwork(t, "test"), Peers: listeners[0], API: listeners[1], Admin: listeners[2]}
	config.Seams = Seams{
		FS:       errorfs.Wrap(vfs.NewMem(), fault),
		Sender:   func(transport.Sender) transport.Sender { return &rig{out: make(chan string, 100)} },
		Receiver: func(in transport.Receiver) transport.Receiver { w.receiver <- in; return in },
		Machine: func(c core.Config, store kv.Store, _ time.Time) (core.Machine, error) {
			return &parrot{self: c.Secret.Public(), store: store}, nil
		},
	}
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	t.Cleanup(func() { stop(); <-result })
	return w
}

func (w watched) get(t *testing.T, path string) (code int, text string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, w.admin+path, nil)
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}

// blamesTheDisk demands that the node is live, and tells its operator why it is not ready.
func (w watched) blamesTheDisk(t *testing.T, reason string) {
	t.Helper()
	web := api.NewTransport()
	defer web.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if status, err := api.NewRemote(web, w.api).Status(ctx); err != nil || !status.Bare() || status.Ready() {
		t.Fatalf("the status is %+v: %v", status, err)
	}
	if code, text := w.get(t, "/livez"); code != http.StatusOK {
		t.Errorf("/livez gives %d: %s", code, text)
	}
	if code, text := w.get(t, "/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(text, reason) {
		t.Errorf("/readyz gives %d: %s", code, text)
	}
}

func TestANodeWhoseTurnsWaitForTheDiskSaysSo(t *testing.T) {
	t.Run("Stalled", func(t *testing.T) {
		var frozen atomic.Bool
		w := startWatched(t, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && frozen.Load() {
				<-t.Context().Done()
			}
			return nil
		})
		in := next(t, w.receiver)
		frozen.Store(true)
		in.Receive(quorum.PublicKey{9}, make([]byte, 2<<20), time.Now(), 0) // more than a turn may leave unlogged
		w.blamesTheDisk(t, "its disk has stalled")
	})
	t.Run("FullAtTheStart", func(t *testing.T) {
		w := startWatched(t, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		w.blamesTheDisk(t, "disk is full")
	})
}
