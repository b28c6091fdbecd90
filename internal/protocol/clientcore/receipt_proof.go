package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// gatherTime is how long a member has to send all the pages of a dossier. It is given again after every
	// gatherTries members, in case the chain is long.
	gatherTime, gatherTries = 2 * PageTime, 4
	// maxDossier is about ten years of one section's links.
	maxDossier = 64 << 20
)

var errPadded = fmt.Errorf("%w: a page of the chain has what was not asked for, or nothing new", chain.ErrInvalid)

// Prove fetches the proof of a dossier's key. The machine may change the dossier until the task has ended.
type Prove struct {
	Task    *Task
	Dossier *dossier.Dossier
}

func (in Prove) apply(m *Machine) {
	m.prover.prove(in.Task, in.Dossier, func() { m.finish(in.Task, nil) })
}

// prover fetches the proofs of dossiers.
type prover struct{ m *Machine }

func (p prover) prove(t *Task, d *dossier.Dossier, then func()) {
	m := p.m
	d.Network = m.network.ID
	if d.Fork != nil {
		d.Key = &d.Fork.Key
	} else if d.Key == nil {
		key, _ := m.trust.verifier.Lookup(d.Receipt.Attestation.Key.ID)
		d.Key = key.Key
	}
	tries := 0
	m.steps.persist(t, func(from *member, done func(error)) {
		proved, limit := *d, gatherTime*time.Duration(1+tries/gatherTries)
		verify := func() error {
			if _, err := proved.Verify(m.network); !errors.Is(err, dossier.ErrUnprovenFounders) {
				return err
			}
			return nil // which is no fault of this member's
		}
		tries++
		m.steps.try(t, from, limit, func(a trial) { p.gather(a, &proved, verify) }, func(err error) {
			if err == nil {
				*d = proved
			}
			done(err)
		})
	}, then)
}

// gatherer asks one member for what a verifier that knows nothing would need.
type gatherer struct {
	trial
	m      *Machine
	d      *dossier.Dossier // which nothing else has until the attempt is done
	verify func() error     // the last check
	// revised has all the revisions that the client knows. The member could otherwise keep one back, and give the
	// checkpoint of anchors that it has retired.
	revised  *chain.Network
	verifier *chain.Verifier
	target   address.Address
	within   address.Prefix // beyond which the member says that the chain leads, in place of sending it
	size     int
}

func (p prover) gather(a trial, d *dossier.Dossier, verify func() error) {
	m := p.m
	g := &gatherer{trial: a, m: m, d: d, verify: verify, revised: m.trust.verifier.Network()}
	if d.Key != nil {
		g.within = d.Key.Prefix
	}
	_, g.target = d.Subject(m.network)
	g.startWith(nil)
}

func (g *gatherer) startWith(pages []chain.Proof) {
	var err error
	g.d.Pages = pages
	if g.verifier, err = g.d.Verifier(g.revised); err != nil {
		g.done(err)
		return
	}
	g.askPage()
}

func (g *gatherer) question() call.Prove {
	n := g.m.network
	// The key is given as unproved, or no checkpoint would come for it.
	known := chain.Known{Scope: g.within, Heads: []chain.Ref{n.Genesis().Ref(n)}}
	for _, key := range g.d.Starts() {
		known.Tips = append(known.Tips, key.Ref(n))
	}
	tips := g.verifier.Known(address.Prefix{}).Tips
	known.Tips = append(known.Tips, tips[max(0, len(tips)+len(known.Tips)-chain.MaxMarks):]...)
	return call.Prove{Address: g.target, Known: known, Revision: g.verifier.Network().LatestID(), Checkpoint: true}
}

func (g *gatherer) askPage() {
	if len(g.d.Pages) >= MaxPages || g.size >= maxDossier {
		g.done(ErrEndless)
		return
	}
	request := g.question()
	ask(g.m, &g.scope, g.with, request, PageTime, func(proved call.Proved, err error) {
		switch {
		case err != nil:
			g.done(err)
		case proved.Proof.Widen != nil && g.within.Len() > 0:
			g.walkBack(proved.Key, nil)
		case len(proved.Proof.Bases) > 0:
			g.done(errPadded)
		default:
			g.checkPage(request, &proved)
		}
	})
}

func (g *gatherer) checkPage(request call.Prove, proved *call.Proved) {
	now, last := g.m.now, false
	g.m.check(&g.scope, func() (err error) {
		if last, err = g.addPage(now, request, proved); last {
			return g.verify()
		}
		return err
	}, func(err error) {
		if err != nil || last {
			g.done(err)
		} else {
			g.askPage()
		}
	})
}

// addPage runs beside the turns.
func (g *gatherer) addPage(now time.Time, request call.Prove, proved *call.Proved) (last bool, err error) {
	d, v := g.d, g.verifier
	// A trail would convince no stranger.
	page := chain.Proof{Links: proved.Proof.Links, Checkpoint: proved.Proof.Checkpoint}
	_ = v.Revise(proved.Revisions) // as in Verify
	d.Revisions, d.Pages, d.Made = v.Network().Revisions(), append(d.Pages, page), chain.Millis(now)
	g.size += len(wire.Encode(&page))
	_, err = v.Add(d.Made, &page)
	stale := page.Checkpoint != nil && page.Checkpoint.Stale(v.Network(), d.Made)
	switch next := g.question(); {
	case err != nil && !IsMissing(err):
		return false, err
	case stale && next.Revision != request.Revision: // more revisions are to come
	case len(page.Links) < chain.PageLinks-1 || err == nil && page.Checkpoint != nil:
		return true, nil
	case slices.Equal(next.Known.Tips, request.Known.Tips):
		return false, errPadded
	}
	return false, nil
}

// walkBack goes from a key to the dossier's, as far as the member can. It then starts again with a page for each key
// of another section that has merged with the dossier's, oldest first.
func (g *gatherer) walkBack(from chain.Ref, pages []chain.Proof) {
	startAgain := func() {
		if had := len(g.d.Starts()) - 1; len(pages) <= had {
			g.within = address.Prefix{} // the whole chain will do too
		}
		g.startWith(pages)
	}
	if from.Generation <= g.d.Key.Generation || len(pages) >= dossier.MaxStarts-1 {
		startAgain()
		return
	}
	ask(g.m, &g.scope, g.with, call.History{Key: from}, gatherTime, func(history call.Steps, err error) {
		if err != nil {
			startAgain()
			return
		}
		oldest, halves := g.otherHalves(&history)
		pages = append(halves, pages...)
		if oldest.Generation >= from.Generation {
			startAgain()
			return
		}
		g.walkBack(oldest.Ref(g.m.network), pages)
	})
}

// otherHalves returns the oldest ancestor in a page of history, and a page for each key that has merged in since.
func (g *gatherer) otherHalves(history *call.Steps) (key *chain.Key, pages []chain.Proof) {
	parents := map[quorum.Hash]*chain.Key{}
	for i := range history.Steps {
		parents[history.Steps[i].Link.Digest(g.m.network)] = &history.Steps[i].Parent
	}
	key = &history.Key
	for child := (*chain.Key)(nil); key != child && key.Generation > g.d.Key.Generation; {
		child = key
		for _, origin := range child.Origins {
			switch parent := parents[origin]; {
			case parent == nil || parent.Generation >= child.Generation:
			case parent.Prefix.Contains(g.target):
				key = parent
			case !parent.Prefix.Overlaps(g.d.Key.Prefix):
				base := chain.Base{Key: *parent, Warrant: chain.ByPledge}
				pages = slices.Insert(pages, 0, chain.Proof{Bases: []chain.Base{base}})
			}
		}
	}
	return key, pages
}
