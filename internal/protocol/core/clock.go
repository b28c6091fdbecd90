package core

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

const (
	// The clock is saved this often, and synced once in the network's skew, so a crash can turn it back by no more.
	clockEvery = 10 * time.Second
	// A clock that is ahead of the driver's loses one part in slew.
	slew = 8
)

var clockKey = kv.Key(kv.Self, []byte("clock"))

// clock is how a node's time follows the driver's.
//
// The node's time does not run backwards, because an expired key must stay expired. Nor may it stop,
// or every timer would. So when the driver's clock is set back, the node's runs a little slow until they meet.
//
// It follows a jump forward at once, since the machine may have slept. But the jump may also be a mistake, so the
// node keeps a second time that makes no jumps. If the driver's clock comes back, the node can return as far as that.
type clock struct {
	// certain is the time that the node has seen pass, or that its section's keys prove to have passed.
	certain   time.Time
	saved     time.Time
	synced    time.Time
	driverNow time.Time // the last time that the driver gave
}

func (n *node) clockRecord() wire.Value {
	return wire.Func(func(c *wire.Coder) {
		c.Time(&n.env.Now)
		c.Time(&n.certain)
	})
}

func (n *node) restoreClock(now time.Time) {
	kv.Load(n.env.Store, clockKey, n.clockRecord())
	if n.driverNow = now; n.misled() {
		n.env.Log.Warn("the clock has been put right after a jump", "was", n.env.Now, "is", now)
		n.env.Now = n.certain
	}
	n.synced = timer.Later(n.env.Now, now)
	n.advance(now, 0)
}

// advance follows the driver's clock. The amount by which that was set does not count as time
// that has passed, because whatever was counted would stay when the clock is put right.
func (n *node) advance(now time.Time, set time.Duration) {
	moved := now.Sub(n.driverNow)
	elapsed := max(moved-set, 0)
	slowed := elapsed - elapsed/slew
	n.driverNow = now
	n.env.Now = timer.Later(n.env.Now.Add(slowed), now)
	n.certain = timer.Later(n.certain.Add(slowed), timer.Earlier(n.certain.Add(elapsed), now))
	n.env.AgeNonces(moved.Abs())
	if n.env.Now.Sub(n.saved) >= clockEvery {
		n.saveClock()
	}
}

func (n *node) saveClock() {
	n.saved = n.env.Now
	n.env.Store.Put(clockKey, wire.Encode(n.clockRecord()))
	// Only a promise makes the disk sync, and a node that is cut off makes no other.
	if n.env.Now.Sub(n.synced) >= n.env.Net.Params.Skew {
		n.synced = n.env.Now
		n.env.Promise(n.env.Self, new(peer.Pong))
	}
}

// confirmClock takes the birth of the section's key as proof of the time, since a quorum checked it against their clocks.
func (n *node) confirmClock() {
	proved := n.atlas.Own().Birth.Add(-n.env.Net.Params.Skew)
	n.certain = timer.Later(n.certain, timer.Earlier(proved, n.env.Now))
}

// misled reports whether the node is further ahead than honest clocks may be, only because of a jump that has been undone.
func (n *node) misled() bool {
	return n.env.Now.Sub(timer.Later(n.driverNow, n.certain)) > n.env.Net.Params.Skew
}

// supervisor starts a node afresh from its store when its time has to go back. Every part holds
// timers and times that would then lie in the future, and every part already copes with a restart.
type supervisor struct {
	*node
	config  Config
	calls   map[call.ID]bool // those that are open
	leaving bool
}

// Step implements Machine.
func (s *supervisor) Step(now time.Time, in Input) {
	switch in := in.(type) {
	case Moved:
		s.config.Endpoint, s.config.API, s.config.IPv4 = in.Endpoint, in.API, in.IPv4
	case Leave:
		s.leaving = true
	case Call:
		switch in.Request.(type) {
		case call.More:
		case call.Hangup:
			delete(s.calls, in.ID)
		default:
			s.calls[in.ID] = true
		}
	}
	s.node.Step(now, in)
}

// Flush implements Machine.
func (s *supervisor) Flush(now time.Time) Effects {
	effects := s.node.Flush(now)
	for _, reply := range effects.Replies {
		if reply.Last {
			delete(s.calls, reply.Call)
		}
	}
	if s.misled() {
		s.restart(now)
		effects.WakeAt = now
	}
	return effects
}

func (s *supervisor) restart(now time.Time) {
	old := s.env
	s.saveClock()
	for i := range s.config.Entropy {
		s.config.Entropy[i] = byte(old.Rand.Uint32())
	}
	s.config.Intact = s.membership.Recovery.Sure() // the store has not been out of its hands
	s.config.Attained = s.membership.Recovery.Attained()
	n, err := start(s.config, old.Store, now)
	if err != nil {
		panic(err) // the store is our own, and was in use a moment ago
	}
	n.repair.Fence.Retire() // it has lost its tokens all the same
	s.node, n.env.Counters = n, old.Counters
	for _, id := range slices.Sorted(maps.Keys(s.calls)) {
		n.env.Refuse(id, mail.ErrUnavailable)
	}
	if s.leaving {
		n.Step(now, Leave{})
	}
}
