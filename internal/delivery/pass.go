package delivery

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxPasses are remembered, each until it has expired. The host that has shown the most makes room.
	maxPasses = 1 << 14
	// Expired ones are forgotten this often.
	passSweep = 10 * time.Second
)

var errSpent = fmt.Errorf("%w: the pass has been used before", mail.ErrSignature)

// passes are those that have been shown to this node. Whoever saw one on its way must not be able to use it.
type passes struct {
	shown map[passName]*shownPass
	room  *quota.Pool[quota.Host]
	swept time.Time
}

// passName leaves out the signature, of which a pass may have several.
type passName struct {
	holder quorum.PublicKey
	millis int64
}

type shownPass struct {
	quota.Hold
	host   quota.Host
	expiry time.Time
}

func newPasses() passes {
	return passes{shown: map[passName]*shownPass{}, room: quota.NewPool[quota.Host](maxPasses, maxPasses, 0)}
}

func (d *Desk) expiryOf(pass *mail.Pass) time.Time { return pass.Time.Add(d.Env.Net.Params.Skew) }

// showPass checks and remembers a pass, and reports whether it is new. Only the host that showed it first may show it again.
func (d *Desk) showPass(pass *mail.Pass) (fresh bool, err error) {
	p, host := &d.passes, d.Env.Cause.Host
	d.Env.Charge(host, quota.Signature)
	if err := pass.Check(d.Env.Net, d.Env.Self.Key, d.Env.Now); err != nil {
		return false, err
	}
	p.sweep(d.Env.Now)
	name := passName{pass.Holder, pass.Time.UnixMilli()}
	if before, ok := p.shown[name]; ok && before.host != host {
		return false, errSpent
	} else if ok {
		return false, nil
	}
	shown := &shownPass{host: host, expiry: d.expiryOf(pass)}
	shown.Evicted = func() { delete(p.shown, name) }
	if !p.room.Take(host, &shown.Hold, 1) {
		return false, fmt.Errorf("%w: too many passes have come from this address", mail.ErrOverloaded)
	}
	p.shown[name] = shown
	return true, nil
}

func (p *passes) sweep(now time.Time) {
	if now.Sub(p.swept) < passSweep {
		return
	}
	p.swept = now
	for name, shown := range p.shown {
		if now.After(shown.expiry) {
			p.room.Release(&shown.Hold)
			delete(p.shown, name)
		}
	}
}
