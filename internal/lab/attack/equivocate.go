package attack

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A stream with two first messages is opened so often, and kept up for good.
	duelEvery = 15 * time.Second
	maxDuels  = 4
)

// equivocator shows each half of its section another face. As a leader it
// proposes two successors, and as a voter it backs whatever each member wants.
// It is also a sender who signs two first messages, and seeks a certificate for
// each, under one key after another.
type equivocator struct {
	*agent
	backed map[quorum.PublicKey]backing
	duels  []*duel
	duelAt time.Time
}

// backing is the last vote that a member was shown.
type backing struct {
	round uint32
	hash  quorum.Hash
}

// duel is two rival messages, and the rounds in which they are proposed.
type duel struct {
	items     [2]peer.Item
	rounds    [2]uint64
	tallies   [2]*quorum.Tally
	certified [2]bool
	key       chain.Trusted
	tokens    []peer.Token
	tries     int // under that key, and with those tokens
}

func newEquivocator(a *agent) *equivocator {
	return &equivocator{agent: a, backed: map[quorum.PublicKey]backing{}}
}

// side divides the nodes in two, in the same way for the whole group.
func side(node quorum.PublicKey) int { return int(node[0] & 1) }

// ballots returns what signs the attacker's votes under a key.
func (a *agent) ballots(key chain.Ref, roster quorum.Roster) *agreement.Config {
	return &agreement.Config{Domain: a.net.Domain, Key: key.ID, Generation: key.Generation, Roster: roster, Secret: a.secret}
}

// back makes a ballot prevote and precommit for a value.
func (a *agent) back(b *peer.Ballot, hash quorum.Hash) {
	config, m := a.ballots(b.Key, nil), &b.Message
	m.Step, m.Proof = agreement.Precommit, nil
	m.Prevote = config.Vote(agreement.Position{Round: m.Round, Step: agreement.Prevote}, hash)
	m.Precommit = config.Vote(m.Position, hash)
}

func (e *equivocator) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Ballot:
		e.mirror(from, m)
	case *peer.Propose:
		if len(m.Items) > 0 && e.vote(from, m) {
			return nil
		}
	case *peer.Vote:
		e.countVote(from, m)
	}
	return message
}

// mirror votes as a member has, in its hearing alone.
func (e *equivocator) mirror(from quorum.PublicKey, b *peer.Ballot) {
	vote := b.Message.Prevote
	if vote == nil || e.backed[from] == (backing{b.Message.Round, vote.Hash}) {
		return
	}
	e.backed[from] = backing{b.Message.Round, vote.Hash}
	echo := &peer.Ballot{Key: b.Key}
	echo.Message.Round = b.Message.Round
	e.back(echo, vote.Hash)
	e.send("ballots mirrored", chain.Contact{Key: from}, echo)
}

// vote signs a round unseen for one side, and tells the other that it holds a rival.
// It reports whether the node is to store nothing of it.
func (e *equivocator) vote(from quorum.PublicKey, m *peer.Propose) bool {
	if e.oneIn(3) {
		return false // an honest vote now and then gets it chosen for joint signatures
	}
	if side(from) == 1 && e.oneIn(2) {
		decline := &peer.Decline{Round: m.Round}
		for i := range m.Items {
			decline.Objections = append(decline.Objections, peer.Objection{Item: i, Ground: peer.Ground(e.random.IntN(int(peer.Unfit) + 1))})
		}
		e.send("false objections", chain.Contact{Key: from}, decline)
		return true
	}
	digest, _ := m.Batch(e.net)
	e.send("blind votes", chain.Contact{Key: from}, &peer.Vote{Round: m.Round, Signature: e.net.Sign(e.secret, digest)})
	return e.oneIn(2)
}

func (e *equivocator) say(to chain.Contact, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Ballot:
		return e.lead(to, m)
	case *peer.Propose:
		if side(to.Key) == 1 {
			e.count("proposals split")
			m.Items = m.Items[:1]
			m.Items[0].Full = !m.Items[0].Full
		}
	case *peer.Vote:
		if m.Share != nil && side(to.Key) == 1 {
			e.count("shares spoilt")
			*m.Share = quorum.Share(e.junk())
		}
	case *peer.LinkVote:
		if side(to.Key) == 1 {
			e.count("link votes split")
			m.Signature = e.net.Sign(e.secret, e.junk())
		}
	case *peer.VouchVote:
		if side(to.Key) == 1 {
			e.count("vouch votes split")
			m.Signature = e.net.Sign(e.secret, e.junk())
		}
	}
	return message
}

// lead sends one side a proposal that is as valid as the real one, and a
// millisecond younger. The node's other votes are kept back, to be mirrored.
func (e *equivocator) lead(to chain.Contact, b *peer.Ballot) peer.Message {
	var proposal successor.Proposal
	if b.Message.Prevote == nil {
		return b
	}
	if wire.Decode(b.Message.Value, &proposal) != nil {
		return nil
	}
	if side(to.Key) == 1 {
		e.count("rival successors")
		proposal.Birth = proposal.Birth.Add(time.Millisecond)
		b.Message.Value = wire.Encode(&proposal)
	}
	e.back(b, e.ballots(b.Key, nil).Hash(b.Message.Value))
	return b
}

func (e *equivocator) tick() {
	own := e.own()
	if !own.Roster.Has(e.self.Key) {
		return
	}
	if len(e.duels) < maxDuels && !e.now.Before(e.duelAt) {
		d, s := new(duel), e.open(own.Prefix, e.within(own.Prefix.Shorten(0)))
		for i := range d.items {
			message, position := e.first(own.Prefix, s, "rival")
			d.items[i] = peer.Item{Update: stream.Update{Stream: s, Messages: []mail.Message{message}}, Position: position}
		}
		e.duels, e.duelAt = append(e.duels, d), e.now.Add(duelEvery)
	}
	for _, d := range e.duels {
		e.fight(d)
	}
}

// fight offers each side its own message, and then the other's, again under each new key, and whenever the voters have new tokens.
func (e *equivocator) fight(d *duel) {
	own := e.own()
	if tokens := e.tokensOf(own); d.key.Ref != own.Ref || !slices.Equal(d.tokens, tokens) {
		d.key, d.tokens, d.tries = own.Trusted, tokens, 0
		for i := range d.items {
			digest, _ := e.proposal(own, 0, d.items[i]).Batch(e.net)
			d.rounds[i], d.tallies[i] = e.random.Uint64(), e.collect(own.Trusted, digest)
		}
	}
	if d.tries++; d.tries > len(d.items) {
		return
	}
	for _, member := range own.Members {
		i := (side(member.Key) + d.tries) % len(d.items)
		e.send("rival messages", member.Contact, e.proposal(own, d.rounds[i], d.items[i]))
	}
}

func (e *equivocator) countVote(from quorum.PublicKey, vote *peer.Vote) {
	for _, d := range e.duels {
		for i, round := range d.rounds {
			if round != vote.Round || d.certified[i] {
				continue
			}
			e.count("votes for rival messages")
			d.tallies[i].Add(from, vote.Signature)
			if _, d.certified[i] = d.tallies[i].Certificate(d.key.Roster.Quorum()); d.certified == [2]bool{true, true} {
				e.count(Breached)
			}
		}
	}
}
