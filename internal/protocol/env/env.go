// Package env is what the parts of one node's protocol share: who it is, what
// time it is, and the places where they leave work for the driver.
package env

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// Env is one node's surroundings. Nothing in it does I/O.
type Env struct {
	Port
	Net      *chain.Network // the atlas replaces it with each revision
	Secret   *quorum.Secret
	Anchor   *quorum.Secret // with which it signs checkpoints, or nil
	Self     chain.Contact
	Store    kv.Store
	Rand     *rand.Rand
	Log      *slog.Logger
	Counters call.Counters
	Now      time.Time
	Gauge    load.Gauge

	Replies []call.Reply
	Probes  []chain.Contact
	Charges []quota.Charge

	// Cause is the message being handled, to which anything put on a Waitlist is charged.
	Cause Cause

	nonces nonceBook
	said   []said
	timers timer.Queue
}

// Lag is how long work waits for a CPU at present, here or in the rest of the section.
func (e *Env) Lag() time.Duration { return e.Gauge.Mean(e.Now) }

// SteadyLag leaves out single waits. Batches go by it, since one long turn is no reason to make all mail slower.
func (e *Env) SteadyLag() time.Duration { return e.Gauge.Read(e.Now) }

// Busy reports whether the section should take on less.
func (e *Env) Busy() bool { return e.Lag() > load.Busy }

// Peak returns the lag to allow for in other nodes.
func (e *Env) Peak() time.Duration { return e.Gauge.Peak(e.Now) }

// Loaded reports whether other nodes may be busy, though this one need not be. An answer is then more likely late than lost.
func (e *Env) Loaded() bool { return e.Gauge.Loaded(e.Now) }

// Lagging is Loaded by what this node has felt itself.
func (e *Env) Lagging() bool { return e.Gauge.Lagging(e.Now) }

// Timeout is how long anything on the message path is waited for at present.
func (e *Env) Timeout() time.Duration { return e.Gauge.Timeout(e.Now) }

// Reply queues an event for a client.
func (e *Env) Reply(id call.ID, event call.Event, last bool) {
	e.Replies = append(e.Replies, call.Reply{Call: id, Event: event, Last: last})
}

// ReplySynced gives a client a call's one event, once all that has been written is on disk.
func (e *Env) ReplySynced(id call.ID, event call.Event) {
	e.Replies = append(e.Replies, call.Reply{Call: id, Event: event, Last: true, Durable: true})
}

// Refuse ends a client's call.
func (e *Env) Refuse(id call.ID, reason error) { e.Reply(id, call.Refused{Reason: reason}, true) }

// Charge adds to the work that a client's host has caused.
func (e *Env) Charge(host quota.Host, work time.Duration) {
	if !host.Local() && work != 0 {
		e.Charges = append(e.Charges, quota.Charge{Host: host, Work: work, Call: uint64(e.Cause.Call)})
	}
}

// Reject counts something invalid from a peer.
func (e *Env) Reject(what string, err error) {
	e.Counters.Rejected++
	e.Cause.Wasted += 2 * quota.Signature
	e.Log.Debug("rejected", "what", what, "from", e.Cause.Peer, "err", err)
}

// Sign signs a digest with the node's key.
func (e *Env) Sign(digest quorum.Hash) quorum.Signature { return e.Net.Sign(e.Secret, digest) }

// Repeat is Sign for a statement that several peers ask for, or one several times. The latest few are not signed again.
func (e *Env) Repeat(digest quorum.Hash) quorum.Signature {
	if i := slices.IndexFunc(e.said, func(s said) bool { return s.digest == digest }); i >= 0 {
		return e.said[i].signature
	}
	signature := e.Sign(digest)
	e.said = append(e.said[max(0, len(e.said)+1-maxSaid):], said{digest, signature})
	return signature
}

// maxSaid is enough for a vouch for each neighbour, and a Ready.
const maxSaid = 16

type said struct {
	digest    quorum.Hash
	signature quorum.Signature
}

// Jitter returns a random duration from three to five quarters of d.
func (e *Env) Jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(e.Rand.Int64N(int64(d/2)+1))
}

// Pick returns a random node other than this one.
func (e *Env) Pick(nodes []chain.Node) (chain.Contact, bool) {
	for _, i := range e.Rand.Perm(len(nodes)) {
		if nodes[i].Key != e.Self.Key {
			return nodes[i].Contact, true
		}
	}
	return chain.Contact{}, false
}

// Timer runs a function at a set time. The zero Timer is stopped.
type Timer = timer.Timer

// Set starts a timer, or moves it.
func (e *Env) Set(t *Timer, after time.Duration, run func()) { e.timers.Set(t, e.Now.Add(after), run) }

// UntilTheSecond is for a timer that looks again, so that the node wakes once for all that do.
func (e *Env) UntilTheSecond() time.Duration {
	return e.Now.Add(time.Second).Truncate(time.Second).Sub(e.Now)
}

// Stop cancels a timer. A cancelled timer costs no wake-up.
func (e *Env) Stop(t *Timer) { e.timers.Stop(t) }

// Due reports whether a timer is.
func (e *Env) Due() bool { return e.timers.Due(e.Now) }

// RunTimers runs the timers that are due, and after each of them then.
func (e *Env) RunTimers(then func()) {
	for e.Due() {
		e.Cause = Cause{Since: e.Now}
		e.Trace(e.timers.First(), 0)
		e.timers.RunFirst()
		then()
	}
}

// WakeAt returns when the next timer or unhurried message is due.
func (e *Env) WakeAt() time.Time {
	due, next := e.Port.due, e.timers.Next()
	if due.IsZero() || next.IsZero() {
		return timer.Later(due, next)
	}
	return timer.Earlier(due, next)
}
