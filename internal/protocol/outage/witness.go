package outage

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxBatch probes share one round.
	maxBatch = 256
	// A member pings for at most maxAsked rounds of one peer at a time. An honest peer starts one in each timeout.
	maxAsked = 3
	// A round is given up after roundTimeouts.
	roundTimeouts = 3
)

// Witness is a node's part in certifying that a neighbour is dark.
//
// Invariant: no certificate covers a probe that was made while a quorum of the neighbour could be reached. An honest
// member pings after it has seen the probe's root. A quorum has over a third of honest signers, and they face over a
// third of the neighbour.
type Witness struct {
	view

	waiting []stuck // for the next round
	rounds  []*round
	pace    env.Timer // runs for a timeout from the start of a round

	asked map[quorum.PublicKey]int     // rounds for which the node is pinging, by who gathers them
	heard map[address.Prefix]time.Time // when each neighbour that it has pinged last confirmed anything
}

// stuck is a probe that can go no further.
type stuck struct {
	arrival *relay.Arrival // nil once it has been answered
	probe   *peer.Probe
	dark    address.Prefix
}

// round gathers the signatures for a batch of probes.
type round struct {
	peer.AskDark
	probes []stuck
	paths  [][]mail.Branch
	tally  *quorum.Tally
	timer  env.Timer
}

// NewWitness returns one that holds no probes.
func NewWitness(member *delivery.Member) *Witness {
	return &Witness{view: view{member}, asked: map[quorum.PublicKey]int{}, heard: map[address.Prefix]time.Time{}}
}

// Stuck takes a probe whose next section seems to be dark.
func (w *Witness) Stuck(arrival *relay.Arrival, probe *peer.Probe, dark address.Prefix) {
	if len(w.waiting) < maxBatch {
		w.waiting = append(w.waiting, stuck{arrival, probe, dark})
	}
	if !w.pace.Running() {
		w.Env.Set(&w.pace, 0, w.startRound) // after the other probes of this turn
	}
}

func (w *Witness) startRound() {
	own := w.Atlas.Own()
	r := &round{AskDark: peer.AskDark{Key: own.Ref}}
	for _, s := range w.waiting {
		if s.arrival != nil && !slices.Contains(r.Dark, s.dark) && len(r.Dark) < peer.MaxDark {
			r.Dark = append(r.Dark, s.dark)
		}
	}
	if r.probes, w.waiting = w.waiting, nil; len(r.Dark) == 0 || !w.Atlas.Seated() {
		return
	}
	r.Root, r.paths = mail.Tree(w.Env.Net, len(r.probes), func(i int) quorum.Hash { return r.probes[i].probe.Leaf(w.Env.Net) })
	r.tally = w.Env.Net.NewTally(own.Roster, r.Digest(w.Env.Net))
	w.rounds = append(w.rounds, r)
	w.Env.Set(&r.timer, roundTimeouts*w.Env.Timeout(), func() { w.end(r) })
	w.Env.Set(&w.pace, w.Env.Timeout(), w.startRound)
	w.Env.SendAll(own.Members, &r.AskDark)
	w.AskDark(w.Env.Self.Key, &r.AskDark)
}

func (w *Witness) end(r *round) {
	w.Env.Stop(&r.timer)
	w.rounds = slices.DeleteFunc(w.rounds, func(other *round) bool { return other == r })
}

// AskDark pings the members of some neighbours that face this one, and signs if none answers.
func (w *Witness) AskDark(from quorum.PublicKey, m *peer.AskDark) {
	own, began := w.Atlas.Own(), w.Env.Now
	if m.Key != own.Ref || !w.Atlas.Seated() || !own.Roster.Has(from) || w.asked[from] == maxAsked {
		return
	}
	// Long enough for a handshake first. A neighbour that has answered so lately is not pinged again.
	wait := w.Env.Timeout() * 3 / 2
	if !w.silent(m.Dark, began.Add(-wait)) {
		return
	}
	for _, dark := range m.Dark {
		w.heard[dark] = time.Time{}
		for _, node := range delivery.Facing(w.neighbour(dark).Members, own.Roster.Seat(w.Env.Self.Key), len(own.Roster)) {
			w.Env.Send(node.Contact, &peer.Packet{To: dark.First(), Confirm: true})
		}
	}
	w.asked[from]++
	w.Env.Set(new(env.Timer), wait, func() {
		if w.asked[from]--; w.asked[from] == 0 {
			delete(w.asked, from)
		}
		if w.silent(m.Dark, began) {
			w.vote(from, m)
		}
	})
}

// silent reports whether some sections are all neighbours whose members are known, and have not been heard since a time.
func (w *Witness) silent(sections []address.Prefix, since time.Time) bool {
	return !slices.ContainsFunc(sections, func(p address.Prefix) bool {
		s := w.neighbour(p)
		return s == nil || s.Census == nil || !w.heard[p].Before(since)
	})
}

func (w *Witness) neighbour(p address.Prefix) *atlas.Section {
	neighbours := w.Atlas.Neighbours()
	if i := slices.IndexFunc(neighbours, func(s atlas.Section) bool { return s.Prefix == p }); i >= 0 {
		return &neighbours[i]
	}
	return nil
}

func (w *Witness) vote(gatherer quorum.PublicKey, m *peer.AskDark) {
	vote := &peer.DarkVote{Root: m.Root, Signature: w.Env.Sign(m.Digest(w.Env.Net))}
	if gatherer == w.Env.Self.Key {
		w.DarkVote(gatherer, vote)
	} else {
		w.Env.Send(chain.Contact{Key: gatherer}, vote)
	}
}

// DarkVote takes a member's signature, and answers the round's probes once a quorum has signed.
func (w *Witness) DarkVote(from quorum.PublicKey, m *peer.DarkVote) {
	own := w.Atlas.Own()
	i := slices.IndexFunc(w.rounds, func(r *round) bool { return r.Root == m.Root && r.Key == own.Ref })
	if i < 0 || !own.Roster.Has(from) {
		return
	}
	r := w.rounds[i]
	r.tally.Add(from, m.Signature)
	certificate, whole := r.tally.Certificate(own.Roster.Quorum())
	if !whole {
		return
	}
	w.end(r)
	for i, s := range r.probes {
		if s.arrival != nil {
			s.arrival.Answer(&peer.Darkness{Probe: *s.probe, Path: r.paths[i], Key: r.Key, Dark: r.Dark, Certificate: certificate}, nil)
		}
	}
}

// Confirmed follows a node's confirmation, once the leaders have been told of it. If that has opened the route, the
// probes that wait here are told at once.
func (w *Witness) Confirmed(from quorum.PublicKey) {
	for dark := range w.heard {
		if s := w.neighbour(dark); s == nil {
			delete(w.heard, dark)
		} else if s.Roster.Has(from) {
			w.heard[dark] = w.Env.Now
		}
	}
	for _, r := range w.rounds {
		w.release(r.probes, from)
	}
	w.release(w.waiting, from)
}

func (w *Witness) release(probes []stuck, confirmer quorum.PublicKey) {
	for i, s := range probes {
		next := w.neighbour(s.dark)
		if s.arrival != nil && next != nil && next.Roster.Has(confirmer) && !w.Leaders.Dark(next) {
			probes[i].arrival = nil
			Arrived(s.arrival)
		}
	}
}

// Arrived answers a probe whose route is open.
func Arrived(arrival *relay.Arrival) { arrival.Answer(&peer.Probe{}, nil) }
