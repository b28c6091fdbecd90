package outage

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Each time the leader probes every cut that it knows, and at most maxUnexplained other destinations.
	maxUnexplained = 2
	// A cut is believed for cutTimeouts after it was last certified.
	cutTimeouts = 4
	// The members are told of a cut at once, and again every announceEvery.
	announceEvery = 15 * time.Second
)

// Prober is the leader's part. It finds the cuts that hold up its mail, and hears when they end.
type Prober struct {
	view
	auditor *Auditor

	cuts   map[cut]*known
	audits []*audit // for the turns that are yet to come
	probed time.Time
}

// known is when a cut was last certified, and when the members were last told.
type known struct{ certified, announced time.Time }

// audit is a member's nonce. It goes with each probe until that member's turn, since any one may be lost.
type audit struct {
	member quorum.PublicKey
	nonce  peer.Nonce
	at     time.Time
	shown  []cut
}

// AskExcuse takes a member's nonce for the next probes.
func (p *Prober) AskExcuse(from quorum.PublicKey, m *peer.AskExcuse) {
	roster := p.Atlas.Own().Roster
	p.audits = slices.DeleteFunc(p.audits, func(a *audit) bool { return a.member == from || !roster.Has(a.member) })
	if roster.Has(from) {
		p.audits = append(p.audits, &audit{member: from, nonce: m.Nonce, at: p.Env.Now})
	}
}

// Dark reports whether the route to an address has just been certified as cut.
func (p *Prober) Dark(to address.Address) bool {
	_, dark := p.cutBefore(to)
	return dark
}

func (p *Prober) cutBefore(to address.Address) (cut, bool) {
	if len(p.cuts) == 0 {
		return cut{}, false
	}
	return p.firstCut(to, func(c cut) bool { return p.cuts[c] != nil && p.current(p.cuts[c]) })
}

func (p *Prober) current(k *known) bool {
	return p.Env.Now.Sub(k.certified) < cutTimeouts*p.Env.Timeout()
}

// Due reports whether a timeout has passed since the last probes.
func (p *Prober) Due() bool { return p.Env.Now.Sub(p.probed) >= p.Env.Timeout() }

// Probe probes the routes to some addresses whose mail is late.
// When a cut ends it calls opened, with a test for the addresses behind that cut.
func (p *Prober) Probe(overdue []address.Address, opened func(behind func(address.Address) bool)) {
	maps.DeleteFunc(p.cuts, func(_ cut, k *known) bool { return !p.current(k) })
	oldest := p.Env.Now.Add(-leadTimeouts * p.Env.Timeout())
	p.audits = slices.DeleteFunc(p.audits, func(a *audit) bool { return a.at.Before(oldest) })
	audits := slices.Clone(p.audits)
	p.probed = p.Env.Now
	probe := &peer.Probe{Nonces: []peer.Nonce{p.drawNonce()}} // or a relay could answer with an old certificate
	for _, a := range audits {
		probe.Nonces = append(probe.Nonces, a.nonce)
	}
	for _, to := range p.pick(overdue) {
		p.Relay.Send(to, probe, 0, func(answer *peer.Answer) {
			darkness, dark := peer.DecodeAs[*peer.Darkness](answer.Body)
			switch {
			case !dark:
				p.open(to, opened)
			case slices.Equal(darkness.Nonces, probe.Nonces):
				p.verify(darkness, trust.Nobody, func() { p.share(darkness, audits) })
			}
		})
	}
}

// pick draws an address behind each known cut, and a few for which none is known.
func (p *Prober) pick(overdue []address.Address) (picked []address.Address) {
	p.Env.Rand.Shuffle(len(overdue), func(i, j int) { overdue[i], overdue[j] = overdue[j], overdue[i] })
	covered, unexplained, own := map[cut]bool{}, 0, p.Atlas.Own().Prefix
	for _, to := range overdue {
		c, dark := p.cutBefore(to)
		if !dark {
			c = cut{to: p.Atlas.Head(to).Prefix}
		}
		if covered[c] || own.Contains(to) || !dark && unexplained == maxUnexplained {
			continue
		}
		if covered[c], picked = true, append(picked, to); !dark {
			unexplained++
		}
	}
	return picked
}

// open ends the cut before an address. Any relay can say so, since a lie costs only one offer for each outbox.
func (p *Prober) open(to address.Address, opened func(func(address.Address) bool)) {
	if ended, dark := p.cutBefore(to); dark {
		delete(p.cuts, ended)
		p.Env.Mention(p.Atlas.Own().Members, &peer.Reopened{From: ended.from, To: ended.to})
		opened(func(other address.Address) bool {
			_, behind := p.firstCut(other, func(c cut) bool { return c == ended })
			return behind
		})
	}
}

// share notes a certificate, and shows it to the members whose nonces it covers. All others hear of a new cut, so that
// they ask in time for their turns.
func (p *Prober) share(m *peer.Darkness, audits []*audit) {
	now, news := p.Env.Now, false
	for _, c := range cutsOf(m) {
		if p.cuts[c] == nil && len(p.cuts) < maxCuts {
			p.cuts[c] = new(known)
		}
		k := p.cuts[c]
		if k == nil {
			continue
		}
		if k.certified = now; now.Sub(k.announced) >= announceEvery {
			k.announced, news = now, true
		}
	}
	var askers []quorum.PublicKey
	for _, a := range audits {
		for _, c := range cutsOf(m) {
			if !slices.Contains(a.shown, c) && len(a.shown) < maxCuts {
				a.shown, askers = append(a.shown, c), append(askers, a.member)
			}
		}
	}
	shown := slices.DeleteFunc(slices.Clone(p.Atlas.Own().Members), func(node chain.Node) bool {
		return !news && !slices.Contains(askers, node.Key)
	})
	p.Env.SendAll(shown, m)
	p.auditor.take(m)
}
