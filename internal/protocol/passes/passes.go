// Package passes keeps a client's pass from being used by whoever has seen it on its way, even after a restart.
package passes

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// So many passes for reading and for asking are remembered exactly, each until it has expired. Those of the host
	// that has shown the most overflow into the filter.
	maxReadPasses, maxAskPasses = 1 << 15, 1 << 12
	// Expired ones are forgotten this often.
	passSweep = 10 * time.Second
)

var (
	errSpent      = fmt.Errorf("%w: the pass has been used before", mail.ErrSignature)
	errMaybeSpent = fmt.Errorf("%w: the pass may have been used before, so sign another", mail.ErrOverloaded)
)

// Register holds the passes that have been shown to a node, until they expire.
type Register struct {
	env             *env.Env
	shown           map[passName]*shownPass
	reading, asking *quota.Pool[quota.Host]
	overflow        filter
	swept           time.Time
}

// passName leaves out the signature, of which a pass may have several.
type passName struct {
	holder quorum.PublicKey
	millis int64
}

func nameOf(pass *mail.Pass) passName { return passName{pass.Holder, pass.Time.UnixMilli()} }

var passTable = kv.Key(kv.Self, []byte("pass/"))

func (n *passName) key() []byte { return wire.Join(passTable, n) }

// Code implements the canonical encoding.
func (n *passName) Code(c *wire.Coder) {
	n.holder.Code(c)
	wire.Small(c, &n.millis, wire.LastMillisecond)
}

type shownPass struct {
	quota.Hold
	room   *quota.Pool[quota.Host]
	host   uint64 // its hash
	expiry time.Time
}

// Code implements the canonical encoding.
func (s *shownPass) Code(c *wire.Coder) {
	c.Uint(&s.host)
	c.Time(&s.expiry)
}

// Open returns a Register that holds the passes on disk.
func Open(e *env.Env) *Register {
	r := &Register{
		env:      e,
		overflow: filter{e},
		shown:    map[passName]*shownPass{},
		reading:  quota.NewPool[quota.Host](maxReadPasses, maxReadPasses, 0),
		asking:   quota.NewPool[quota.Host](maxAskPasses, maxAskPasses, 0),
	}
	r.restore()
	return r
}

// Expiry returns when a pass stops counting.
func (r *Register) Expiry(pass *mail.Pass) time.Time { return pass.Time.Add(r.env.Net.Params.Skew) }

// check checks a pass for one of this node's names, and returns the record of it if it has been shown before.
func (r *Register) check(pass *mail.Pass, name quorum.PublicKey) (*shownPass, error) {
	r.env.Charge(r.env.Cause.Host, quota.Signature)
	r.sweep()
	return r.shown[nameOf(pass)], pass.Check(r.env.Net, name, r.env.Now)
}

// Spend takes a pass for reading, which must be new.
func (r *Register) Spend(pass *mail.Pass, name quorum.PublicKey) error {
	before, err := r.check(pass, name)
	switch {
	case err != nil:
		return err
	case before != nil:
		return errSpent
	case r.overflow.has(nameOf(pass)):
		return errMaybeSpent
	case !r.remember(pass, r.reading):
		return fmt.Errorf("%w: too many passes have come from this address", mail.ErrOverloaded)
	}
	return nil
}

// Show takes a pass for asking after a message, which the same host may do again. Senders ask most
// when their section is slow, and must not be refused then. So a host that has used up its room overflows.
func (r *Register) Show(pass *mail.Pass) error {
	before, err := r.check(pass, r.env.Self.Key)
	switch {
	case err != nil:
		return err
	case before == nil:
		return r.showUnknown(pass)
	case before.host != r.env.Cause.Host.Hash():
		return errSpent
	}
	return nil
}

// showUnknown is Show for a pass that is new, or in the filter.
func (r *Register) showUnknown(pass *mail.Pass) error {
	name, host := nameOf(pass), r.env.Cause.Host.Hash()
	switch overflowed := r.overflow.has(name); {
	case overflowed && !r.overflow.hasFrom(name, host):
		return errMaybeSpent
	case !overflowed && !r.remember(pass, r.asking):
		r.overflow.add(name, host)
		r.sync()
	}
	return nil
}

// sync has the disk synced, which only a promise does.
func (r *Register) sync() { r.env.Promise(r.env.Self, new(peer.Pong)) }

func (r *Register) remember(pass *mail.Pass, room *quota.Pool[quota.Host]) bool {
	name, shown := nameOf(pass), &shownPass{room: room, host: r.env.Cause.Host.Hash(), expiry: r.Expiry(pass)}
	if !r.hold(name, shown, r.env.Cause.Host) {
		return false
	}
	r.env.Store.Put(name.key(), wire.Encode(shown))
	r.sync()
	return true
}

func (r *Register) hold(name passName, shown *shownPass, host quota.Host) bool {
	shown.Evicted = func() {
		r.overflow.add(name, shown.host)
		r.forget(name)
	}
	if !shown.room.Take(host, &shown.Hold, 1) {
		return false
	}
	r.shown[name] = shown
	return true
}

func (r *Register) forget(name passName) {
	delete(r.shown, name)
	r.env.Store.Delete(name.key())
}

// restore reads those that were shown before the node started. They have a room of their own, which no flood reaches.
func (r *Register) restore() {
	first, room := passTable, quota.NewPool[quota.Host](math.MaxInt, math.MaxInt, 0)
	r.env.Store.Scan(first, kv.Beyond(first), func(key, value []byte) bool {
		var name passName
		if shown := (&shownPass{room: room}); wire.Decode(key[len(first):], &name) == nil && wire.Decode(value, shown) == nil {
			r.hold(name, shown, quota.Host{})
		}
		return true
	})
}

func (r *Register) sweep() {
	if r.env.Now.Sub(r.swept) < passSweep {
		return
	}
	r.swept = r.env.Now
	r.overflow.sweep()
	var expired []passName
	for name, shown := range r.shown {
		if r.env.Now.After(shown.expiry) {
			shown.room.Release(&shown.Hold)
			expired = append(expired, name)
		}
	}
	// The writes must not depend on the order of a map.
	slices.SortFunc(expired, func(a, b passName) int {
		return cmp.Or(cmp.Compare(a.millis, b.millis), bytes.Compare(a.holder[:], b.holder[:]))
	})
	for _, name := range expired {
		r.forget(name)
	}
}
