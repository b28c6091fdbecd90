package node

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(time.Minute):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func testNetwork(t testing.TB, name string) *chain.Network { return networkAt(t, name, "127.0.0.1:1") }

func networkAt(t testing.TB, name, anchor string) *chain.Network {
	founder := chain.Contact{Key: quorum.NewSecret([32]byte{1}).Public(), Endpoint: anchor}
	network, err := chain.NewNetwork(chain.Charter{
		Name: name, Params: chain.DefaultParams(), Founded: time.UnixMilli(1),
		Founders: []chain.Node{{Contact: founder}}, First: chain.Terms{
			Number: 1, Anchors: []chain.Anchor{{Signer: quorum.NewSecret([32]byte{2}).Public(), Contact: founder}}, Threshold: 1,
			Offline: quorum.Roster{quorum.NewSecret([32]byte{3}).Public()}, OfflineThreshold: 1,
		},
	}, quorum.Ed25519())
	must(t, err)
	return network
}

// parrot stores each frame, and answers with "heard" at once and "kept" durably.
// A frame "self" goes round through the node itself first, and "later" through the alarm.
type parrot struct {
	self    quorum.PublicKey
	store   kv.Store
	effects core.Effects
	alarm   time.Time
}

func (p *parrot) Step(now time.Time, in core.Input) {
	switch in := in.(type) {
	case core.Leave:
		p.store.Put([]byte("left"), nil)
		p.send(quorum.PublicKey{}, "goodbye", true)
		p.effects.Left = true
	case core.Frame:
		switch text := string(in.Data); text {
		case "self":
			p.send(p.self, "myself", false)
		case "later":
			p.alarm = now.Add(20 * time.Millisecond)
		default:
			p.store.Put(in.Data, nil)
			p.send(quorum.PublicKey{}, "kept "+text, true)
			p.send(quorum.PublicKey{}, "heard "+text, false)
		}
	}
}

func (p *parrot) send(to quorum.PublicKey, text string, durable bool) {
	p.effects.Sends = append(p.effects.Sends, core.Send{To: chain.Contact{Key: to}, Data: []byte(text), Durable: durable})
}

func (p *parrot) Flush(now time.Time) core.Effects {
	if !p.alarm.IsZero() && !now.Before(p.alarm) {
		p.alarm = time.Time{}
		p.send(quorum.PublicKey{}, "woke", false)
	}
	effects := p.effects
	effects.WakeAt, p.effects = p.alarm, core.Effects{}
	return effects
}

// rig runs a parrot on the real driver and store, with the test for a network.
type rig struct {
	in     transport.Receiver
	out    chan string
	leave  chan struct{}
	stop   func()
	result chan error
	onSync atomic.Pointer[func() error]
}

func (r *rig) Probe(chain.Contact) {}
func (r *rig) Send(_ chain.Contact, frames [][]byte) {
	for _, frame := range frames {
		r.out <- string(frame)
	}
}

func startRig(t *testing.T) *rig {
	r := &rig{out: make(chan string, 100), leave: make(chan struct{}), result: make(chan error, 1)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	receiver := make(chan transport.Receiver, 1)
	config := Config{Dir: Dir(t.TempDir()), Network: testNetwork(t, "test"), Peers: listener, Leave: r.leave, Seams: Seams{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hook := r.onSync.Load(); hook != nil && op.Kind == errorfs.OpFileSyncData {
				return (*hook)()
			}
			return nil
		})),
		Sender:   func(transport.Sender) transport.Sender { return r },
		Receiver: func(in transport.Receiver) transport.Receiver { receiver <- in; return in },
		Machine: func(c core.Config, store kv.Store, _ time.Time) (core.Machine, error) {
			return &parrot{self: c.Secret.Public(), store: store}, nil
		},
	}}
	ctx, stop := context.WithCancel(t.Context())
	go func() { r.result <- Run(ctx, config) }()
	r.in, r.stop = next(t, receiver), stop
	return r
}

func (r *rig) say(text string) { r.in.Receive(quorum.PublicKey{9}, []byte(text), time.Now(), 0) }

func (r *rig) expect(t *testing.T, want ...string) {
	t.Helper()
	for _, text := range want {
		if got := next(t, r.out); got != text {
			t.Fatalf("got %q, want %q", got, text)
		}
	}
}

// stall makes each sync announce itself, and wait for its result from the test.
func (r *rig) stall() (began chan struct{}, result chan error) {
	began, result = make(chan struct{}, 100), make(chan error)
	hook := func() error { began <- struct{}{}; return <-result }
	r.onSync.Store(&hook)
	return began, result
}

func TestDurableFramesWaitForTheirOwnSync(t *testing.T) {
	r := startRig(t)
	began, result := r.stall()
	r.say("a")
	r.expect(t, "heard a")
	next(t, began)
	for _, text := range []string{"b", "c"} { // the loop goes on while the disk is busy
		r.say(text)
		r.expect(t, "heard "+text)
	}
	result <- nil
	r.expect(t, "kept a")
	next(t, began)
	if len(r.out) > 0 {
		t.Fatalf("%q left on a sync that began before its turn", <-r.out)
	}
	result <- nil
	r.expect(t, "kept b", "kept c")
	close(result)
	r.stop()
	must(t, next(t, r.result))
}

func TestFailedSyncStopsTheNodeWithoutASignature(t *testing.T) {
	r := startRig(t)
	_, result := r.stall()
	r.say("a")
	r.expect(t, "heard a")
	result <- syscall.ENOSPC
	if err := next(t, r.result); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
	r.say("b")
	if len(r.out) > 0 {
		t.Errorf("%q got out", <-r.out)
	}
}

func TestOwnFramesAlarmsAndLeaving(t *testing.T) {
	r := startRig(t)
	r.say("later")
	r.expect(t, "woke")
	began, result := r.stall()
	r.say("self")
	r.expect(t, "heard myself")
	next(t, began)
	close(result)
	r.expect(t, "kept myself")
	close(r.leave)
	must(t, next(t, r.result))
	r.expect(t, "goodbye")
}

func TestFloodGetsOnlyItsShareOfATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newInbox()
		defer b.close()
		go func() {
			for range 100_000 {
				b.Receive(quorum.PublicKey{1}, nil, time.Now(), 0)
			}
		}()
		synctest.Wait()
		b.Receive(quorum.PublicKey{2}, nil, time.Now(), 0)
		if n := len(b.take(nil)); n != core.PeerShare/core.FrameCost+1 {
			t.Errorf("the turn has %d frames", n)
		}
	})
}

func TestCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cs := newCalls(newInbox())
		ctx, hangUp := context.WithCancel(t.Context())
		finished, abandoned, waiting := cs.start(ctx, call.Inspect{}), cs.start(ctx, call.Read{}), cs.start(t.Context(), call.Read{})
		cs.reply([]call.Reply{{Call: finished.id, Event: call.CaughtUp{}}, {Call: finished.id, Event: call.Done{}, Last: true}})
		for _, want := range []bool{false, true} {
			if _, last, err := finished.Next(); last != want || err != nil {
				t.Errorf("last %v, error %v", last, err)
			}
		}
		cs.inbox.take(nil)
		hangUp()
		synctest.Wait()
		if got := cs.inbox.take(nil); len(got) != 1 || got[0] != (core.Call{ID: abandoned.id, Request: call.Hangup{}}) {
			t.Errorf("the machine was told %v", got)
		}
		cs.close()
		if _, _, err := waiting.Next(); !errors.Is(err, mail.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestGateClosesOverTheCapAndOpensAgain(t *testing.T) {
	var traffic transport.Stats
	now := time.Unix(0, 0)
	g := newGate(Rate{1000, time.Second}, func() transport.Stats { return traffic }, now)
	for i, step := range []struct {
		wait  time.Duration
		bytes uint64
		open  bool
	}{{0, 9000, true}, {time.Second, 3000, false}, {2 * time.Second, 0, true}, {time.Hour, 0, true}, {0, 1 << 30, false}, {11 * time.Second, 0, true}} {
		now, traffic.Sent = now.Add(step.wait), traffic.Sent+step.bytes
		if g.open(now) != step.open {
			t.Errorf("step %d: want open %v", i, step.open)
		}
	}
}

func TestDirKeepsItsKeyAndItsNetwork(t *testing.T) {
	d := Dir(t.TempDir())
	first, err := d.Identity()
	must(t, err)
	if d.SaveIdentity(quorum.GenerateSecret()) == nil {
		t.Error("the key was replaced")
	}
	second, err := d.Identity()
	if must(t, err); second.Public() != first.Public() {
		t.Error("the key changed")
	}
	must(t, os.Chmod(d.KeyFile(), 0o640))
	if _, err := d.Identity(); err == nil || !strings.Contains(err.Error(), "chmod") {
		t.Errorf("a readable key gives %v", err)
	}
	must(t, d.SaveNetwork(testNetwork(t, "one")))
	if d.SaveNetwork(testNetwork(t, "two")) == nil {
		t.Error("the network was replaced")
	}
}

func TestAPeersFrameWaitsFromItsArrivalUntilTheTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newInbox()
		for range 2 {
			b.put(core.Frame{})
			b.Receive(quorum.PublicKey{1}, nil, time.Now().Add(-time.Second), 0)
			time.Sleep(time.Minute)
			inputs := b.take(nil)
			if own, peers := inputs[0].(core.Frame).Waited, inputs[1].(core.Frame).Waited; own != 0 || peers != time.Minute+time.Second {
				t.Errorf("the node's own frame waited %v, and the peer's %v", own, peers)
			}
		}
	})
}
