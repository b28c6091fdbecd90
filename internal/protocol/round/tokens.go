package round

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/quorum"
)

// freeRemakes is how often a round may have to be made again before all the new tokens are known, since it does not wait for the last.
const freeRemakes = 2

// tokens are the voters' under one key, as they have last told this coordinator. See repair/fence.go.
type tokens struct {
	key    chain.Ref
	bySeat [quorum.MaxSeats]peer.Token
}

// tokensFor returns those that a new round names, or nil if nobody has changed its token.
func (r *Rounds) tokensFor(own *atlas.Section) []peer.Token {
	r.Fenced(r.env.Self.Key, &peer.Fenced{Key: own.Ref, Token: r.repair.Fence.UseToken()})
	named := r.tokens.bySeat[:len(own.Roster)]
	if !slices.ContainsFunc(named, func(token peer.Token) bool { return token != peer.Token{} }) {
		return nil
	}
	return slices.Clone(named)
}

// Fenced takes a member's word on its token.
func (r *Rounds) Fenced(from quorum.PublicKey, m *peer.Fenced) {
	own := r.atlas.Own()
	if r.tokens.key != own.Ref {
		r.tokens = tokens{key: own.Ref}
	}
	if seat := own.Roster.Seat(from); seat >= 0 && m.Key == own.Ref {
		r.tokens.bySeat[seat] = m.Token
	}
}

// checkToken reports whether the token that a proposal names for this node still counts, and tells the coordinator of any later one.
func (r *Rounds) checkToken(coordinator quorum.PublicKey, m *peer.Propose) bool {
	if m.Reader {
		return true
	}
	named := m.Token(r.atlas.Own().Roster.Seat(r.env.Self.Key))
	if token := r.repair.Fence.UseToken(); named != token {
		r.env.Send(chain.Contact{Key: coordinator}, &peer.Fenced{Key: m.Key, Token: token})
	}
	return r.repair.Fence.Honours(named)
}

// outdated notes that a voter has retired the token that a round names. If the round cannot do without such voters, it is made again.
// That is done at once only the first few times, or if one of them must be honest, so that liars cannot keep a coordinator spinning.
func (r *Rounds) outdated(round *round, seat int) {
	// Without the new token the same round would be made, and refused. The voter tells its token at each repeat.
	if r.tokens.bySeat[seat] != round.token(seat) {
		round.stale = round.stale.With(seat)
		spare := len(round.section.Roster) - round.need
		if round.stale.Len() > spare || round.remade() < freeRemakes && (round.stale|round.excused).Len() > spare {
			r.remake(round)
			return
		}
	}
	r.excuse(round, seat)
	r.count(round)
}

// token returns the one that a round names for a seat.
func (round *round) token(seat int) peer.Token {
	return (&peer.Propose{Tokens: round.tokens}).Token(seat)
}

// stalled reports whether a round that is overdue would have its quorum with the voters that have new tokens.
// Those may be liars, and the others only slow, so after those first times it gets twice as long each time.
func (round *round) stalled() bool {
	patience := min(1<<min(max(round.remade()-freeRemakes, 0), 8), repair.IdleTimeouts*3/4)
	return round.stale != 0 && (round.stale|round.tally.Seats()).Len() >= round.need && round.repeats >= patience
}

// remade returns how often the round's requests have been proposed again for new tokens.
func (round *round) remade() (most int) {
	for _, request := range round.requests {
		most = max(most, request.remade)
	}
	return most
}

// remake proposes a round's requests again. The voters have stored the messages, and one that has not will say so.
func (r *Rounds) remake(round *round) {
	r.releaseAll()
	r.end(round)
	for _, request := range round.requests {
		request.After, request.remade = max(request.After, request.Position.Number), request.remade+1
	}
	r.requeue(round.requests)
}
