package node

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/quorum"
)

// lastWords is how long a node that has left gives its last frames to get out.
const lastWords = 250 * time.Millisecond

// driver runs a machine's turns on one goroutine, and waits for the disk on another.
type driver struct {
	self    quorum.PublicKey
	machine core.Machine
	shield  *shield      // the machine, unless a panic is to end the process
	held    []core.Input // taken from the inbox for later turns
	disk    *store.Store
	reserve *store.Reserve
	sender  transport.Sender
	peers   *transport.Transport
	guard   *api.Guard
	inbox   *inbox
	calls   *calls
	file    *networkFile
	clock   wallClock
	place   place

	departure string // the last text of the file of that name

	wantSync, tookSync chan struct{}

	mu            sync.Mutex
	unsynced      []core.Send // durable frames of committed turns
	unsyncedCalls []call.Reply
	unsyncedBytes int

	attained *uint64                // the last generation that the machine gave to be kept outside the store
	unkept   atomic.Pointer[uint64] // that one, until it is

	slowSync    atomic.Int64 // the duration of one that the machine has yet to hear of
	watch       syncWatch    // of the goroutine that syncs
	blocked     syncWatch    // of the goroutine that takes turns
	utilization utilization
}

func newDriver(self quorum.PublicKey, disk *store.Store) *driver {
	inbox := newInbox()
	return &driver{
		self: self, disk: disk, inbox: inbox, calls: newCalls(inbox), guard: api.NewGuard(),
		wantSync: make(chan struct{}, 1), tookSync: make(chan struct{}, 1),
	}
}

// run returns when ctx ends, the node has left or has its turn to stop, or the disk fails. Only in the
// last case may its goroutines outlive it, stuck in the store.
func (d *driver) run(ctx context.Context, leave <-chan struct{}) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer d.calls.close()
	alarm := new(alarm)
	if alarm.Alarm, err = rawio.NewAlarm(func() { signal(d.inbox.ready) }); err != nil {
		return err
	}
	defer alarm.Close()
	if cpus, err := rawio.OpenCPUs(); err != nil {
		d.file.log.Info("cannot see how busy the CPUs are, so batches grow only once they are full", "err", err)
	} else {
		d.utilization.cpus = cpus
		defer cpus.Close()
	}
	done := make(chan struct{})
	var failure error // is set before done is closed
	go func() {
		defer close(d.wantSync)
		failure = d.turns(ctx, alarm)
	}()
	go func() {
		defer close(done)
		d.syncs()
	}()
	for {
		select {
		case <-leave:
			d.inbox.put(core.Leave{})
			leave = nil
		case <-d.disk.Failed():
			return d.disk.Err()
		case <-done:
			if ctx.Err() == nil && d.disk.Err() == nil {
				time.Sleep(lastWords)
			}
			return failure
		}
	}
}

func (d *driver) turns(ctx context.Context, alarm *alarm) error {
	alarm.set(time.Now())
	out := courier{driver: d}
	var inputs []core.Input
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.inbox.ready:
		}
		runtime.Gosched() // lets the other readers that woke with this one add to the turn
		inputs = d.next(inputs)
		effects := d.watchedTurn(inputs)
		if d.blocked.time(d.disk.Commit) != nil || d.checkPromises(effects) != nil {
			return d.disk.Err()
		}
		if slices.ContainsFunc(inputs, saysFull) {
			d.disk.Reclaim()
		}
		d.place.update(inputs, effects)
		d.attain(effects.Attained)
		out.deliver(d.holdDurable(effects.Sends))
		d.charge(effects)
		d.file.update(effects.Network)
		if effects.Listed {
			d.file.keepPlace(effects.Place)
		}
		d.calls.attribute(inputs, effects.Charges)
		d.calls.reply(d.holdReplies(effects.Replies))
		for _, contact := range effects.Probes {
			d.sender.Probe(contact)
		}
		d.answerLeave(effects)
		if effects.Left || effects.MayStop {
			return nil
		}
		alarm.set(effects.WakeAt)
		d.awaitDisk(ctx)
	}
}

// next returns a turn's inputs. While the shield is looking for the cause of a panic, that is only one.
func (d *driver) next(spent []core.Input) []core.Input {
	if len(d.held) == 0 {
		inputs := d.inbox.take(spent)
		if len(inputs) <= 1 || d.shield == nil || !d.shield.careful(time.Now()) {
			return inputs
		}
		d.held = inputs
	}
	first := []core.Input{d.held[0]}
	d.held = d.held[1:]
	signal(d.inbox.ready)
	return first
}

// charge passes on what the turn has cost clients, before they hear of it, and slows the peers that have had too much.
func (d *driver) charge(effects core.Effects) {
	for _, charge := range effects.Charges {
		d.guard.Charge(charge.Host, charge.Work)
	}
	for _, pause := range effects.Pauses {
		d.peers.Pause(pause.Peer, pause.For)
	}
}

func (d *driver) turn(inputs []core.Input) core.Effects {
	// A store that has failed answers reads with nothing, which the machine may
	// take for its own bug. The turn is void anyway, and the disk's error says more.
	defer func() {
		if d.disk.Err() != nil {
			_ = recover()
		}
	}()
	at, set := d.clock.read()
	if set != 0 {
		d.machine.Step(at, core.ClockSet{By: set})
	}
	if took := d.slowSync.Swap(0); took != 0 {
		d.machine.Step(at, core.Synced{Took: time.Duration(took)})
	}
	if reading, due := d.utilization.read(at); due {
		d.machine.Step(at, reading)
	}
	for _, in := range inputs {
		if !d.calls.abandoned(in) {
			d.machine.Step(at, in)
		}
	}
	return d.machine.Flush(at)
}

// alarm starts a turn at the time that the machine asks for.
type alarm struct {
	*rawio.Alarm
	at    time.Time // on the wall clock
	rings time.Time // on the steady one, by which it goes
}

// set spares the system call if the alarm is still to ring at that time, as it is after most turns.
func (a *alarm) set(at time.Time) {
	present := time.Now()
	rings := present.Add(at.Sub(present))
	switch {
	case at.IsZero():
		a.Stop()
	case at.Equal(a.at) && present.Before(a.rings) && a.rings.Sub(rings) < time.Millisecond:
		return
	default:
		a.Set(rings.Sub(present))
	}
	a.at, a.rings = at, rings
}

// attain has a new generation kept with the next sync.
func (d *driver) attain(generation *uint64) {
	if generation != nil && (d.attained == nil || *d.attained != *generation) {
		d.attained = generation
		d.unkept.Store(generation)
		signal(d.wantSync)
	}
}

// keep saves a generation once the store has it too. If the file were ahead, a power cut would make every member take its store for an old one.
// It waits for room as the store does, and after any other failure the next sync tries again.
func (d *driver) keep(generation *uint64) {
	if err := d.reserve.Insist(func() error { return d.file.keepAttained(*generation) }); err != nil {
		d.file.log.Warn("cannot save the key's generation", "err", err)
		return
	}
	d.unkept.CompareAndSwap(generation, nil)
}

// synced reports whether all that the turns have left is on the disk.
func (d *driver) synced() bool { return d.disk.Synced() && d.unkept.Load() == nil }

// checkPromises looks for the store's files if a turn promises something without a sync, which would have looked.
func (d *driver) checkPromises(effects core.Effects) error {
	promises := slices.ContainsFunc(effects.Sends, func(s core.Send) bool { return s.Durable }) ||
		slices.ContainsFunc(effects.Replies, func(r call.Reply) bool { return r.Durable })
	if promises && d.disk.Synced() {
		return d.disk.Check()
	}
	return nil
}

// holdDurable keeps back the frames that must wait for a sync, and returns the rest.
func (d *driver) holdDurable(sends []core.Send) []core.Send {
	if d.synced() {
		return sends
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	rest := sends[:0]
	for _, send := range sends {
		if send.Durable {
			d.unsynced = append(d.unsynced, send)
			d.unsyncedBytes += len(send.Data) + core.FrameCost
			signal(d.wantSync)
		} else {
			rest = append(rest, send)
		}
	}
	return rest
}

// holdReplies does the same for replies.
func (d *driver) holdReplies(replies []call.Reply) []call.Reply {
	return slices.DeleteFunc(replies, func(reply call.Reply) bool {
		if !reply.Durable || d.synced() {
			return false
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.unsyncedCalls, d.unsyncedBytes = append(d.unsyncedCalls, reply), d.unsyncedBytes+core.FrameCost
		signal(d.wantSync)
		return true
	})
}

// awaitDisk returns at once unless the disk is far behind.
func (d *driver) awaitDisk(ctx context.Context) {
	for ctx.Err() == nil {
		d.mu.Lock()
		behind := d.unsyncedBytes > core.MaxUnsynced
		d.mu.Unlock()
		if !behind {
			return
		}
		_ = d.blocked.time(func() error {
			select {
			case <-d.tookSync:
			case <-ctx.Done():
			}
			return nil
		})
	}
}

// syncs sends durable frames and replies. One sync serves all the turns that ended during the one before.
func (d *driver) syncs() {
	out := courier{driver: d}
	var sends []core.Send
	for range d.wantSync {
		d.mu.Lock()
		replies := d.unsyncedCalls
		sends, d.unsynced, d.unsyncedCalls, d.unsyncedBytes = d.unsynced, sends[:0], nil, 0
		d.mu.Unlock()
		signal(d.tookSync)
		began, generation := time.Now(), d.unkept.Load()
		if (len(sends)+len(replies) > 0 || generation != nil) && d.sync() != nil {
			return
		}
		took := time.Since(began)
		d.utilization.syncing.Add(int64(took))
		if took > load.QuickSync {
			d.slowSync.Store(int64(took))
		}
		if generation != nil {
			d.keep(generation)
		}
		out.deliver(sends)
		d.calls.reply(replies)
		clear(sends)
	}
}

// courier sorts frames by peer, so that each peer costs one write. It reuses its memory.
type courier struct {
	*driver
	index   map[quorum.PublicKey]int
	parcels []parcel
}

type parcel struct {
	to     chain.Contact
	near   bool
	frames [][]byte
}

func (c *courier) deliver(sends []core.Send) {
	if c.index == nil {
		c.index = map[quorum.PublicKey]int{}
	}
	for _, send := range sends {
		if send.To.Key == c.self {
			c.inbox.put(core.Frame{From: c.self, Data: send.Data})
			continue
		}
		i, ok := c.index[send.To.Key]
		if !ok {
			i = len(c.index)
			c.index[send.To.Key] = i
			if i == len(c.parcels) {
				c.parcels = append(c.parcels, parcel{})
			}
		}
		p := &c.parcels[i]
		if !ok || send.To.Endpoint != "" {
			p.to = send.To
		}
		p.frames, p.near = append(p.frames, send.Data), send.Near
	}
	for i := range len(c.index) {
		p := &c.parcels[i]
		if p.near {
			c.peers.Keep(p.to.Key)
		}
		c.sender.Send(p.to, p.frames)
		clear(p.frames)
		p.frames = p.frames[:0]
	}
	clear(c.index)
}
