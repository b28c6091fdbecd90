package delivery

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// So many passes for reading and for asking are remembered, each until it has expired. The host that has shown the most makes room.
	maxReadPasses, maxAskPasses = 1 << 15, 1 << 12
	// Expired ones are forgotten this often.
	passSweep = 10 * time.Second
)

var errSpent = fmt.Errorf("%w: the pass has been used before", mail.ErrSignature)

// passes are those that have been shown to this node. Whoever saw one on its way must not be able to use it, even after a restart.
type passes struct {
	shown           map[passName]*shownPass
	reading, asking *quota.Pool[quota.Host]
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

func newPasses() passes {
	return passes{
		shown:   map[passName]*shownPass{},
		reading: quota.NewPool[quota.Host](maxReadPasses, maxReadPasses, 0),
		asking:  quota.NewPool[quota.Host](maxAskPasses, maxAskPasses, 0),
	}
}

func (d *Desk) expiryOf(pass *mail.Pass) time.Time { return pass.Time.Add(d.Env.Net.Params.Skew) }

// checkPass checks a pass for one of this node's names, and returns the record of it if it has been shown before.
func (d *Desk) checkPass(pass *mail.Pass, name quorum.PublicKey) (*shownPass, error) {
	d.Env.Charge(d.Env.Cause.Host, quota.Signature)
	d.sweepPasses()
	return d.passes.shown[nameOf(pass)], pass.Check(d.Env.Net, name, d.Env.Now)
}

// spendPass takes a pass for reading, which must be new.
func (d *Desk) spendPass(pass *mail.Pass, name quorum.PublicKey) error {
	before, err := d.checkPass(pass, name)
	switch {
	case err != nil:
		return err
	case before != nil:
		return errSpent
	case !d.rememberPass(pass, d.passes.reading):
		return fmt.Errorf("%w: too many passes have come from this address", mail.ErrOverloaded)
	}
	return nil
}

// showPass takes a pass for asking after a message, which the same host may do again. Senders ask most
// when their section is slow, and must not be refused then. So a host that has used up its room goes without protection.
func (d *Desk) showPass(pass *mail.Pass) error {
	before, err := d.checkPass(pass, d.Env.Self.Key)
	switch {
	case err != nil:
		return err
	case before == nil:
		d.rememberPass(pass, d.passes.asking)
	case before.host != d.Env.Cause.Host.Hash():
		return errSpent
	}
	return nil
}

func (d *Desk) rememberPass(pass *mail.Pass, room *quota.Pool[quota.Host]) bool {
	name, shown := nameOf(pass), &shownPass{room: room, host: d.Env.Cause.Host.Hash(), expiry: d.expiryOf(pass)}
	if !d.holdPass(name, shown, d.Env.Cause.Host) {
		return false
	}
	d.Env.Store.Put(name.key(), wire.Encode(shown))
	d.Env.Promise(d.Env.Self, new(peer.Pong)) // only a promise makes the disk sync
	return true
}

func (d *Desk) holdPass(name passName, shown *shownPass, host quota.Host) bool {
	shown.Evicted = func() { d.forgetPass(name) }
	if !shown.room.Take(host, &shown.Hold, 1) {
		return false
	}
	d.passes.shown[name] = shown
	return true
}

func (d *Desk) forgetPass(name passName) {
	delete(d.passes.shown, name)
	d.Env.Store.Delete(name.key())
}

// restorePasses reads those that were shown before the node started. They have a room of their own, which no flood reaches.
func (d *Desk) restorePasses() {
	first, room := passTable, quota.NewPool[quota.Host](math.MaxInt, math.MaxInt, 0)
	d.Env.Store.Scan(first, kv.Beyond(first), func(key, value []byte) bool {
		var name passName
		if shown := (&shownPass{room: room}); wire.Decode(key[len(first):], &name) == nil && wire.Decode(value, shown) == nil {
			d.holdPass(name, shown, quota.Host{})
		}
		return true
	})
}

func (d *Desk) sweepPasses() {
	if d.Env.Now.Sub(d.passes.swept) < passSweep {
		return
	}
	d.passes.swept = d.Env.Now
	var expired []passName
	for name, shown := range d.passes.shown {
		if d.Env.Now.After(shown.expiry) {
			shown.room.Release(&shown.Hold)
			expired = append(expired, name)
		}
	}
	// The writes must not depend on the order of a map.
	slices.SortFunc(expired, func(a, b passName) int {
		return cmp.Or(cmp.Compare(a.millis, b.millis), bytes.Compare(a.holder[:], b.holder[:]))
	})
	for _, name := range expired {
		d.forgetPass(name)
	}
}
