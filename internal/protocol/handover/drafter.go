package handover

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/registrant"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/quorum"
)

// drafter chooses the successor that a leader proposes: the most that the Readies at hand allow.
// Its choices bear only on how well the section does, since every member checks the proposal for itself.
type drafter struct {
	env      *env.Env
	atlas    *atlas.Atlas
	book     *allowance.Book
	term     *term.Term
	health   *health.Detector
	roster   *roster.Roster
	merge    *merge.Merge
	renewals *recovery.Renewals
	register *registrant.Registrant
	reviewer *reviewer
}

// readiness is the Readies that a turn has collected.
type readiness struct {
	readies []peer.Ready
	since   time.Time // when the turn began
	quorate time.Time // when they first were a quorum's
}

// draft returns a proposal without its closing state, or nil if more is worth waiting for.
func (d *drafter) draft(r *readiness) *successor.Proposal {
	t := d.term
	// A node that has gone since it gave its Ready must not count toward the next roster's quorum.
	gone := func(ready peer.Ready) bool { return d.health.Suspected(ready.Node) }
	p := successor.Proposal{
		Readies: slices.DeleteFunc(slices.Clone(r.readies), gone), Leaves: slices.Clone(d.roster.Leaves()),
	}
	if len(successor.MembersOf(t.Roster, p.Readies)) < t.Roster.Quorum() {
		return nil
	}
	p.Birth = d.birth(&p)
	if r.quorate.IsZero() {
		r.quorate = d.env.Now
	}
	straggles := func(node chain.Node) bool { return !p.HasReady(node.Key) && !d.health.Suspected(node.Key) }
	stragglers := slices.ContainsFunc(t.Nodes(), straggles)
	// A reserve of a hot section takes seconds to copy, and mail waits while the section drains.
	awaited := stragglers && !d.book.Draining || slices.ContainsFunc(t.Members, straggles)
	if awaited && d.env.Now.Sub(r.quorate) < gatherFor {
		return nil
	}
	d.roster.Candidates.Prune()
	candidates := d.roster.Candidates.Admissible()
	for _, join := range candidates {
		if len(p.Joins) < successor.MaxJoins && p.Recent(t.Roster, join.Digest(d.env.Net)) {
			p.Joins = append(p.Joins, join)
		}
	}
	wish, wanted := d.roster.Wish()
	if t.Allows(chain.Ask) && wish == chain.Change && d.reviewer.starves(&p) {
		wish = chain.Ask
	}
	if wish != chain.Split {
		p.Readies = d.prudent(&p)
	}
	best := d.feasible(p, wish)
	// Those who woke this node may know of a newcomer or a leaver that has yet to reach it.
	needless := !d.renewals.Wanted() && d.atlas.Age(t.Key) < d.env.Net.Params.Renewal
	hopeful := wanted || stragglers || needless || len(candidates) > len(p.Joins)
	inTime := t.Phase != term.Sealed && !d.renewals.Wanted() && d.env.Now.Sub(r.since) < prepareFor+d.env.LoadSlack()/2
	if best.Kind != wish && hopeful && inTime {
		return nil
	}
	best.Rebind = d.register.Rebind(best.Kind)
	return &best
}

// birth returns the birth time for a proposal's keys: now, as far as the Readies bear that out.
func (d *drafter) birth(p *successor.Proposal) time.Time {
	return timer.Later(d.term.Birth, chain.Millis(timer.Earlier(d.env.Now, p.LatestBirth(d.term.Trusted))))
}

// prudent leaves out the Readies of reserves that wait behind a reserve that is not ready.
// To seat them is to seat that one too, and if it is dead the section may lose its quorum.
// But a reserve that has outstayed an eviction is alive, and must not keep the seats empty for ever.
func (d *drafter) prudent(p *successor.Proposal) []peer.Ready {
	reserves, gone := d.term.Census.Reserves, p.Gone(d.term.Roster)
	first := slices.IndexFunc(reserves, func(node chain.Node) bool {
		return !p.HasReady(node.Key) && !slices.Contains(gone, node.Key)
	})
	if first < 0 || d.roster.VacantFor() > 2*d.env.Net.Params.Silence {
		return p.Readies
	}
	behind := chain.Census{Reserves: reserves[first:]}
	return slices.DeleteFunc(slices.Clone(p.Readies), func(ready peer.Ready) bool {
		_, waits := behind.Find(ready.Node)
		return waits
	})
}

// feasible returns the first that can be done of what is wished, a plain change, and a renewal, which always can.
func (d *drafter) feasible(p successor.Proposal, wish chain.Kind) successor.Proposal {
	t := d.term
	for _, kind := range []chain.Kind{wish, chain.Change} {
		try := p
		try.Kind = kind
		d.merge.Fill(&try)
		statement, _, err := try.Outcome(d.env.Net, t.Trusted, t.Census)
		if err != nil || d.reviewer.timely(&try) != nil {
			continue
		}
		if kind != chain.Change || statement.Children[0].Census != t.Key.Census {
			return try
		}
	}
	return successor.Proposal{Kind: chain.Renew, Readies: successor.MembersOf(t.Roster, p.Readies)}
}

// seatable divides the section's nodes into those that the next key may well seat, and the reserves that need copy
// nothing before that key.
func (d *drafter) seatable() (seatable, rest []chain.Node) {
	nodes, silent := d.term.Nodes(), d.roster.Evictor.Assess()
	seats := d.env.Net.Params.MaxSeats + len(silent) + len(d.roster.Leaves())
	if wish, _ := d.roster.WishWithout(silent); wish == chain.Split || seats >= len(nodes) {
		return nodes, nil
	}
	return nodes[:seats], nodes[seats:]
}

// unreported returns the members that may have crashed since their Readies, because a power cut breaks no connection.
// Members that have outstayed an eviction are alive, and must not keep the leavers for ever.
func (d *drafter) unreported(reported quorum.Seats) quorum.Seats {
	if d.roster.SinceLastNotice() >= 2*d.env.Net.Params.Silence {
		return 0
	}
	return ^reported
}

// detained returns how many leavers must keep their seats for now, because some members are suspected, or doubted, that
// are not yet evicted. It is the fewest that leave each new roster some slack or, failing that, as much as can be had.
func (d *drafter) detained(p successor.Proposal, doubted quorum.Seats) (count int) {
	t := d.term
	if len(p.Leaves) == 0 {
		return 0
	}
	missing := func(node quorum.PublicKey) bool {
		return d.health.Suspected(node) || t.Roster.Has(node) && doubted.Has(t.Roster.Seat(node))
	}
	most := math.MinInt
	for p.Detained = 0; p.Detained <= len(p.Leaves) && most < successor.Slack; p.Detained++ {
		_, censuses, err := p.Outcome(d.env.Net, t.Trusted, t.Census)
		if err != nil {
			continue
		}
		spare := successor.Slack
		for _, next := range censuses {
			members := next.Roster()
			if up := len(slices.DeleteFunc(slices.Clone(members), missing)); up < len(members) {
				spare = min(spare, up-members.Quorum())
			}
		}
		if spare > most {
			most, count = spare, p.Detained
		}
	}
	return count
}
