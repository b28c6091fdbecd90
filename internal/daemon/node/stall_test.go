package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// actsAsDown takes a turn, and demands that peers, clients and the operator are all told the same.
func actsAsDown(t *testing.T, d *driver) bool {
	t.Helper()
	ready := call.Reply{Event: call.Status{Stage: call.Member}}
	d.machine = &parrot{store: kv.NewMemory(), effects: core.Effects{Replies: []call.Reply{ready}}}
	c := d.calls.start(t.Context(), call.Survey{})
	effects := d.watchedTurn(append(d.inbox.take(nil), core.Frame{Data: []byte("probe")}))
	status := effects.Replies[0].Event.(call.Status)
	refuses := len(c.replies) > 0 && errors.Is(c.replies[0].Event.(call.Refused).Reason, mail.ErrUnavailable)
	silent := len(effects.Sends) == 1 && effects.Sends[0].Durable
	if silent != refuses || silent == status.Ready() {
		t.Errorf("silent: %v, refuses calls: %v, ready: %v", silent, refuses, status.Ready())
	}
	return silent
}

func TestANodeActsAsDownWhileItsDiskIsStalled(t *testing.T) {
	disk, err := store.Open("store", vfs.NewMem())
	must(t, err)
	defer disk.Close()
	synctest.Test(t, func(t *testing.T) {
		d := newDriver(quorum.PublicKey{1}, disk)
		for i, c := range []struct {
			takes time.Duration
			down  bool
		}{{10 * time.Second, false}, {time.Minute, true}, {time.Minute, false}, {time.Hour, true}, {time.Second, false}} {
			ends := make(chan error)
			go func() { _ = d.watch.time(func() error { return <-ends }) }()
			time.Sleep(c.takes)
			if down := actsAsDown(t, d); down != c.down {
				t.Errorf("%v into sync %d it acts as down: %v", c.takes, i, down)
			}
			close(ends)
			synctest.Wait()
			if actsAsDown(t, d) {
				t.Errorf("it acts as down after sync %d", i)
			}
		}
	})
}
