package round

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Once any quorum has voted, the chosen signers get at least this much longer.
	// Their joint signature is a twentieth of the size, and a fifth of the work to check.
	minGrace = 15 * time.Millisecond
	// Each claim has a client and a section that will check the certificate, so a large round waits longer.
	claimGrace    = 2 * time.Millisecond
	maxClaimGrace = 150 * time.Millisecond
	// lateRounds is how many finished rounds are remembered, to time the votes that come after.
	lateRounds = 32
)

// open sends a round to those who are to vote. The other members get an
// inbox's messages too, for their readers, but need neither sync nor answer. Of
// an outbox they need only hear the receipt.
func (r *Rounds) open(round *round, m *peer.Propose, all, large bool) {
	own, now := &round.section, r.env.Now
	r.panel.dropOldOffers(now, own.Roster)
	signers, asked, patience := r.panel.choose(now, own)
	if all || round.need != own.Roster.Quorum() {
		asked = everyone(own)
	}
	if round.need == own.Roster.Quorum() {
		signers = r.panel.substitute(own.Roster, signers, r.panel.asked)
		round.cosign = r.cosign(round, signers)
	}
	self := quorum.Seats(0).With(own.Roster.Seat(r.env.Self.Key))
	m.Voters, m.Cosign = asked|self, round.cosign.ask
	for seat := range m.Voters.All() {
		member := r.panel.member(own.Roster[seat])
		if member.owing.IsZero() {
			member.owing = now
		}
		// A signer replaces the commitment that it spends by itself.
		if spent := m.Cosign != nil && signers.Has(seat); len(member.offers) < stock-1 || (!spent && len(member.offers) < stock) {
			m.Short = m.Short.With(seat)
		}
	}
	round.asked, round.short = m.Voters, m.Short
	r.opened[round.id%lateRounds] = opening{id: round.id, at: make([]time.Time, len(own.Roster)), roster: own.Roster, voters: m.Voters, short: m.Short}
	postings := []posting{{round, m, m.Voters &^ self}}
	if slices.ContainsFunc(m.Items, func(item peer.Item) bool { return item.Box == mail.Inbox }) {
		postings = append(postings, posting{round, r.abridge(m), everyone(own) &^ m.Voters})
	}
	r.hold(postings, large || round.need != own.Roster.Quorum())
	r.sent(round, self)
	r.env.Promise(r.env.Self, r.vote(r.env.Self.Key, m, round.digest))
	// A third could otherwise make rounds ever slower, each time voting just before the rest are asked. A small round costs little to widen.
	if !large {
		patience = min(patience, r.panel.takes*5/4+r.env.Timeout()-load.Timeout(0)*3/4)
	}
	if round.asked != everyone(own) {
		r.env.Set(&round.hedge, patience+load.Stretch(r.env.Lag()), func() { r.hedge(round) })
	}
}

// abridge returns a proposal as it goes to those who do not vote.
func (r *Rounds) abridge(m *peer.Propose) *peer.Propose {
	short := &peer.Propose{Key: m.Key, Round: m.Round, Items: slices.Clone(m.Items), Proofs: m.Proofs, Voters: m.Voters, Reader: m.Reader, Tokens: m.Tokens}
	for i := range short.Items {
		if item := &short.Items[i]; item.Box == mail.Outbox {
			item.Messages = nil
		}
	}
	return short
}

// opening is when a round was proposed, and to whom.
type opening struct {
	id     uint64
	at     []time.Time // by seat
	roster quorum.Roster
	voters quorum.Seats // that have yet to answer
	short  quorum.Seats
}

// sent notes that a round's proposal has left for some seats.
func (r *Rounds) sent(round *round, seats quorum.Seats) {
	if o := &r.opened[round.id%lateRounds]; o.id == round.id {
		for seat := range seats.All() {
			o.at[seat] = r.env.Now
		}
	}
}

func (round *round) members(seats quorum.Seats) (members []chain.Node) {
	for seat := range seats.All() {
		members = append(members, round.section.Members[seat])
	}
	return members
}

// again returns the round's proposal for some voters, without its messages.
func (round *round) again(voters quorum.Seats) *peer.Propose {
	return &peer.Propose{
		Key: round.section.Ref, Round: round.id, Items: slices.Clone(round.items), Voters: voters, Cosign: round.cosign.ask, Short: round.short,
		Reader: round.requests[0].Witness, Tokens: round.tokens,
	}
}

// hedge asks the rest of the section, because those who were asked will not do, or are late.
func (r *Rounds) hedge(round *round) {
	r.releaseAll()
	rest := everyone(&round.section) &^ round.asked
	if rest == 0 {
		return
	}
	m := round.again(rest)
	for i := range m.Items {
		// Those who heard nothing of an outbox may lack all that has no receipt.
		if item := &m.Items[i]; item.Box == mail.Outbox {
			r.withhold(round, item, r.fill(item, r.ledger.Get(item.Box, item.Stream), round.requests[i].After, maxHeldBytes))
		}
	}
	round.asked |= rest
	r.env.Counters.Hedges++
	r.env.SendAll(round.members(rest), m)
}

// excuse stops counting on a member for a round.
func (r *Rounds) excuse(round *round, seat int) {
	if round.excused = round.excused.With(seat); (round.asked &^ round.excused).Len() < round.need {
		r.hedge(round)
	}
}

// Lost stops waiting for a member whose connection has broken.
func (r *Rounds) Lost(node quorum.PublicKey) {
	r.pieces.forgetMember(node)
	member, ok := r.panel.members[node]
	if !ok {
		return
	}
	*member = panelist{fastest: [2]time.Duration{unknown, unknown}, barred: member.barred}
	for _, round := range r.inOrder() {
		if seat := round.section.Roster.Seat(node); seat >= 0 && !round.tally.Seats().Has(seat) && r.rounds[round.id] == round {
			r.excuse(round, seat)
			r.count(round)
		}
	}
}

// Vote counts a member's signature.
func (r *Rounds) Vote(from quorum.PublicKey, m *peer.Vote) {
	round, open := r.rounds[m.Round]
	if open = open && round.section.Roster.Has(from); open {
		r.takeShare(round, from, m)
	}
	// Only a first vote is timed, or a member could keep its place by repeating old ones.
	o := &r.opened[m.Round%lateRounds]
	if seat := o.roster.Seat(from); o.id == m.Round && seat >= 0 && o.voters.Has(seat) && !o.at[seat].IsZero() && r.atlas.Own().Roster.Has(from) {
		o.voters &^= 1 << seat
		member := r.panel.member(from)
		took := r.env.Now.Sub(o.at[seat])
		member.voted(r.env.Now, took, m.Offers)
		if _, able := r.env.Net.Cosigner(); able && o.short.Has(seat) && len(m.Offers) == 0 {
			member.bar(r.env.Now)
		}
	}
	if !open {
		return
	}
	if seat := round.section.Roster.Seat(from); !round.heard.Has(seat) {
		round.heard, round.waits = round.heard.With(seat), append(round.waits, m.Waited)
		round.busy = append(round.busy, m.Busy)
		if len(round.waits) == round.section.Roster.Quorum() {
			r.env.Gauge.Voted(r.env.Now, round.waits)
			r.env.Gauge.VotersUtilized(r.env.Now, round.busy)
		}
	}
	round.tally.Add(from, m.Signature)
	round.cosign.answered = round.cosign.answered.With(round.section.Roster.Seat(from))
	r.count(round)
}

// count finishes a round with a joint signature if it can, and else with a list.
func (r *Rounds) count(round *round) {
	voted := round.tally.Seats()
	if voted.Len() < round.need {
		return
	}
	if round.cosign.Joint != nil && !round.impatient {
		switch awaited := round.cosign.Awaited(); {
		case awaited == 0 && r.join(round):
			return
		case awaited != 0 && awaited&(round.cosign.answered|round.excused) == 0:
			if !round.grace.Running() {
				r.env.Stop(&round.hedge)
				r.env.Set(&round.grace, r.grace(round), func() { r.giveUpSigners(round) })
			}
			return
		}
		round.impatient = true
	}
	certificate, ok := round.tally.Certificate(round.need)
	r.bar(round, voted&^round.tally.Seats()) // whose signatures were wrong
	if ok {
		r.finish(round, certificate)
	} else {
		r.hedge(round)
	}
}

// giveUpSigners stops waiting for the last shares, and looks for other signers next time.
func (r *Rounds) giveUpSigners(round *round) {
	for seat := range (round.cosign.Awaited() &^ round.cosign.answered).All() {
		r.panel.straggled(r.env.Now, round.section.Roster[seat])
	}
	if r.worthRemaking(round) {
		r.remake(round)
		return
	}
	round.impatient = true
	r.count(round)
}

// worthRemaking reports whether a round that has lost its joint signature should have one more try, with the next batch.
// Every member of each item's far section would check a list, which costs more than a round does for each item.
// So lists would make a few slow machines fill all the others.
func (r *Rounds) worthRemaking(round *round) bool {
	if round.remade() > 0 || round.repeats > 0 || r.book.Throttle.Imposed() {
		return false
	}
	return round.requests[0].class() == forMail && !round.probes() && r.env.Gauge.Scarce(r.env.Now)
}

// grace is how long to wait for the last signers. When the machines are busy, a list would only make them busier.
func (r *Rounds) grace(round *round) time.Duration {
	least := max(minGrace, r.panel.takes/10, min(claimGrace*time.Duration(len(round.items)), maxClaimGrace))

	return least + r.env.Gauge.Thrift(r.env.Now, r.panel.farthest/2) + load.Stretch(r.env.Peak())
}

func (r *Rounds) finish(round *round, certificate quorum.Certificate) {
	r.panel.finished(r.env.Now.Sub(round.since))
	r.end(round)
	r.env.Counters.Rounds++
	r.probed(round)
	r.show(round, certificate)
	r.dismiss(round)
	for i, request := range round.requests {
		request.Done(&mail.Attestation{Claim: round.items[i].Claim(), Key: round.section.Ref, Path: round.paths[i], Certificate: certificate}, nil)
	}
}
