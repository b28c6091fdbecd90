package gateway

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

var histories = flag.Int("histories", 300, "how many random histories of a key log to try")

// world has copies of a gateway, each with a real key log. Their journals and clients are lists in memory.
type world struct {
	*fakeMailbox
	t *testing.T
	// cramped has copies often do without a term, as in a full log.
	cramped bool
	// The mailbox's lock guards these, and the copies' disks.
	sent    map[string]uint64       // the salt of the message that has left under each key
	lost    map[uint64]bool         // salts of the messages that were on a disk when it was lost
	told    map[string]keylog.Stage // as far as a caller has been told that the log has each key
	backups []backup
}

type backup struct {
	disk   []keylog.Offer
	memory *keyLog // nil unless it is a snapshot
}

// gatewayCopy takes posts, and has the log decide on them, as a Gateway does.
type gatewayCopy struct {
	*world
	disk   []keylog.Offer // the pending messages
	posted []string
	kill   func()
}

func (c *gatewayCopy) sign(key string) keylog.Offer {
	to := client.Identity{key[len(key)-1] % 2}
	return keylog.Offer{Entry: keylog.Entry{Key: key, Salt: c.rand.Uint64(), To: to}}
}

func (c *gatewayCopy) post(key string) {
	c.locked(func() {
		if !slices.ContainsFunc(c.disk, func(o keylog.Offer) bool { return o.Key == key }) {
			c.disk, c.posted = append(c.disk, c.sign(key)), append(c.posted, key)
		}
	})
}

// start runs the copy, from its disk or from a snapshot of a memory.
func (c *gatewayCopy) start(memory *keyLog) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.kill = func() { cancel(); running.Wait() }
	running.Go(func() {
		var err error
		l := c.newLog()
		if memory != nil {
			l = c.snapshot(memory)
		} else {
			err = l.read(ctx)
		}
		for err == nil {
			err = c.step(ctx, l)
		}
		if ctx.Err() == nil {
			c.t.Error(err)
		}
	})
}

func (c *gatewayCopy) step(ctx context.Context, l *keyLog) error {
	var offers []keylog.Offer
	c.locked(func() { offers = slices.Clone(c.disk) })
	receipts, deletions := keysOf(l.Receipts), keysOf(l.Deletions)
	var verdicts []keylog.Verdict
	var err error
	if c.cramped && c.draw(2) == 0 {
		receipts, deletions = nil, nil // which are not written
		verdicts, err = l.grantByReading(ctx, offers)
	} else {
		verdicts, err = l.settle(ctx, offers, c.draw(8) == 0)
	}
	if err != nil {
		return err
	}
	for i, verdict := range verdicts {
		if verdict == keylog.Undecided {
			continue
		}
		if err := c.travel(ctx); err != nil { // it may be killed between any two
			return err
		}
		c.locked(func() { c.obey(l, offers[i], verdict) })
	}
	c.locked(func() {
		for _, key := range receipts {
			if c.told[key] = max(c.told[key], keylog.Arrived); c.rand.IntN(2) == 0 {
				l.Deletions[key] = true
			}
		}
		for _, key := range deletions {
			c.told[key] = keylog.Spent
		}
	})
	switch c.draw(20) {
	case 0, 1, 2:
		err = l.clean(ctx, c.draw(l.letters.size+1)+1)
	case 3, 4:
		err = l.read(ctx)
	case 5:
		memory := c.snapshot(l)
		c.locked(func() { c.backups = append(c.backups, backup{slices.Clone(c.disk), memory}) })
	}
	if err != nil {
		return err
	}
	return pause(ctx, 100*time.Millisecond)
}

func keysOf[T any](m map[string]T) (keys []string) {
	for key := range m {
		keys = append(keys, key)
	}
	return keys
}

// obey sends a message, or takes it back with those behind it, and signs those anew whose keys are free.
func (c *gatewayCopy) obey(l *keyLog, o keylog.Offer, verdict keylog.Verdict) {
	if verdict == keylog.Granted {
		if salt, ok := c.sent[o.Key]; ok && salt != o.Salt {
			c.t.Errorf("%s is sent twice", o.Key)
		}
		c.sent[o.Key], l.Receipts[o.Key] = o.Salt, keylog.Entry{
			Key: o.Key, Receipt: &keylog.Receipt{Verified: time.Now()},
		}
		c.disk = slices.DeleteFunc(c.disk, func(other keylog.Offer) bool { return other.Key == o.Key })
		return
	}
	var kept []keylog.Offer
	for _, other := range c.disk {
		if other.To != o.To {
			kept = append(kept, other)
		} else if _, stage := l.keys.Get(other.Key); stage == keylog.Free {
			kept = append(kept, c.sign(other.Key))
		}
	}
	c.disk = kept
}

// restore loses the copy's disk, and starts it from any backup or snapshot.
func (c *gatewayCopy) restore() {
	c.kill()
	var from backup
	c.locked(func() {
		for _, o := range c.disk {
			c.lost[o.Salt] = true
		}
		from = c.backups[len(c.backups)-1-c.rand.IntN(min(len(c.backups), 4))]
		c.disk, c.posted = slices.Clone(from.disk), nil
	})
	c.start(from.memory)
}

// Three copies are given the same keys at about the same time. They are killed and cut off, and in every other
// history put back to backups, to snapshots of each other's memories, or to nothing.
func TestCopiesAgreeOnOneMessageForEachKey(t *testing.T) {
	count := *histories
	if testing.Short() {
		count = 20
	}
	// Most cores stay free for the tests of other packages, which may use a real clock.
	var group errgroup.Group
	group.SetLimit(max(runtime.NumCPU()/4, 1))
	for seed := range count {
		group.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { tryHistory(t, uint64(seed), seed%2 == 1, 40, false) })
			})
			t.Run(fmt.Sprint("Storm", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { tryHistory(t, uint64(seed), true, 8, false) })
			})
			t.Run(fmt.Sprint("Cramped", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { tryHistory(t, uint64(seed), true, 8, true) })
			})
			return nil
		})
	}
	group.Wait()
}

// tryHistory has a kill, a backup and two restores in so many steps. A seed does not fix the order of goroutines.
func tryHistory(t *testing.T, seed uint64, restores bool, steps int, cramped bool) {
	w := &world{
		fakeMailbox: newFakeMailbox(t.Context(), 1<<30, seed), t: t, backups: []backup{{}}, cramped: cramped,
		sent: map[string]uint64{}, lost: map[uint64]bool{}, told: map[string]keylog.Stage{},
	}
	w.stalls = []int{0, 2, 10}[seed%3]
	copies := []*gatewayCopy{{world: w}, {world: w}, {world: w}}
	for _, c := range copies {
		c.start(nil)
	}
	for step := range 200 {
		switch c, what := copies[w.draw(len(copies))], w.draw(steps); {
		case what == 0:
			c.kill()
			c.start(nil)
		case what == 1:
			w.locked(func() { w.backups = append(w.backups, backup{disk: slices.Clone(c.disk)}) })
		case what < 4 && restores:
			c.restore()
		default:
			c.post(fmt.Sprint("key-", step/3+w.draw(6)))
		}
		time.Sleep(time.Duration(w.draw(2) * w.draw(int(time.Second))))
	}
	for _, c := range copies {
		for waited, pending := 0, 1; pending > 0; waited++ {
			if time.Sleep(time.Second); waited > 3600 {
				t.Fatal("a message has no verdict after an hour")
			}
			w.locked(func() { pending = len(c.disk) })
		}
	}
	for _, c := range copies {
		c.kill()
	}
	w.judgeEnd(copies)
}

func (w *world) judgeEnd(copies []*gatewayCopy) {
	l := w.newLog()
	if err := l.read(w.ctx); err != nil {
		w.t.Fatal(err)
	}
	for key := range w.sent {
		if _, stage := l.keys.Get(key); stage < max(w.told[key], keylog.Claimed) {
			w.t.Errorf("%s is forgotten: its stage is %d, and was %d", key, stage, w.told[key])
		}
	}
	// The one excuse is an unknown outcome: the key's message was on its way from a disk that has been lost.
	for _, c := range copies {
		for _, key := range c.posted {
			_, sent := w.sent[key]
			if e, stage := l.keys.Get(key); !sent && (stage != keylog.Claimed || !w.lost[e.Salt]) {
				w.t.Errorf("%s is lost", key)
			}
		}
	}
}
