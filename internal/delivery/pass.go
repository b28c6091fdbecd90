package delivery

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/quota"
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

// passes are those that have been shown to this node. Whoever saw one on its way must not be able to use it.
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

type shownPass struct {
	quota.Hold
	room   *quota.Pool[quota.Host]
	host   quota.Host
	expiry time.Time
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
	d.passes.sweep(d.Env.Now)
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
	case before.host != d.Env.Cause.Host:
		return errSpent
	}
	return nil
}

func (d *Desk) rememberPass(pass *mail.Pass, room *quota.Pool[quota.Host]) bool {
	name, shown := nameOf(pass), &shownPass{room: room, host: d.Env.Cause.Host, expiry: d.expiryOf(pass)}
	shown.Evicted = func() { delete(d.passes.shown, name) }
	if !room.Take(shown.host, &shown.Hold, 1) {
		return false
	}
	d.passes.shown[name] = shown
	return true
}

func (p *passes) sweep(now time.Time) {
	if now.Sub(p.swept) < passSweep {
		return
	}
	p.swept = now
	for name, shown := range p.shown {
		if now.After(shown.expiry) {
			shown.room.Release(&shown.Hold)
			delete(p.shown, name)
		}
	}
}
