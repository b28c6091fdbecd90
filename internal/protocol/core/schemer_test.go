package core_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var schemerSeeds = flag.Uint64("schemer-seeds", 12, "how many seeds the schemers play")

// schemer plays one member of each of two sections, some senders, and the recipient. All that it sends is well signed:
// it uses real certificates and receipts, but in any order, at any member, and with any branch of its own streams.
type schemer struct {
	*network
	random       *rand.Rand
	liars        []*node
	plots        []*plot
	apart        bool // the sections are cut off from each other
	rounds       map[*node][]*peer.Propose
	honestCalls  []call.ID
	readers      map[call.ID]*node
	tokens       []uint64
	recipientKey *quorum.Secret
}

// plot is one stream, with all its branches and all that has been attested of it.
type plot struct {
	writer
	honest   bool
	messages map[mail.Position]mail.Message
	tips     []mail.Position
	attested [2][]*mail.Attestation // by box
	repeated []*mail.Attestation    // receipts that a source has asked for outside a delivery
}

// path returns the messages from the first to a position.
func (p *plot) path(at mail.Position) (run []mail.Message) {
	for at.Number > 0 {
		run, at = append(run, p.messages[at]), p.messages[at].After
	}
	slices.Reverse(run)
	return run
}

func (p *plot) passes(a, b mail.Position) bool {
	for a.Number > b.Number {
		a = p.messages[a].After
	}
	return a == b
}

func oneOf[T any](s *schemer, from []T) T { return from[s.random.IntN(len(from))] }

func newSchemer(t *testing.T, seed uint64) *schemer {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = seats-1, seats, seats+1, 0
	if seed%2 == 1 {
		params.Renewal, params.Grace = 20*time.Second, 10*time.Second
	}
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range 2 * seats {
		n := w.add(address.Address{byte(i / seats << 7), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	w.found(config)
	s := &schemer{network: w, random: rand.New(rand.NewPCG(seed, 7)), rounds: map[*node][]*peer.Propose{}, readers: map[call.ID]*node{}}
	s.liars, s.recipientKey = []*node{oneOf(s, w.nodes[:seats]), oneOf(s, w.nodes[seats:])}, application("recipient", 3)
	s.hatch(true)
	s.hatch(true)
	w.pass = s.overhear
	return s
}

// hatch starts a stream. One of the schemers' own has several branches from the start.
func (s *schemer) hatch(honest bool) *plot {
	p := &plot{writer: s.writer(byte(len(s.plots))), honest: honest, messages: map[mail.Position]mail.Message{}}
	s.plots = append(s.plots, p)
	for range 3 {
		s.grow(p)
	}
	return p
}

func (s *schemer) honest(box mail.Box) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes[int(box)*seats:][:seats]), func(n *node) bool { return n == s.liars[box] })
}

// overhear notes what the liars could learn, and keeps their honest machines off the path of mail.
func (s *schemer) overhear(from *node, to quorum.PublicKey, message peer.Message) bool {
	switch m := message.(type) {
	case *peer.Certified:
		s.note(&m.Attestation)
	case *peer.Accepted:
		s.note(&m.Attestation)
	case *peer.Receipt:
		s.note(&m.Attestation)
	case *peer.Recertified:
		if p := s.check(&m.Attestation); p != nil && m.Attestation.Box == mail.Inbox {
			p.repeated = append(p.repeated, &m.Attestation)
		}
	case *peer.Propose:
		s.rounds[from] = append(s.rounds[from][max(len(s.rounds[from])-8, 0):], m)
	case *peer.Greeting:
		s.tokens = append(s.tokens[max(len(s.tokens)-8, 0):], m.Token)
	}
	if s.apart && slices.Contains(s.nodes[:seats], from) != among(s.nodes[:seats], to) {
		return false
	}
	switch message.(type) {
	case *peer.Confirm, *peer.Ping, *peer.Pong, *peer.Answer:
		return true
	case *peer.Packet:
		return parcelIn(message) == nil || !among(s.liars, to)
	}
	return !onMailsWay(message) || !slices.Contains(s.liars, from) && !among(s.liars, to)
}

// check fails if an attestation is not on one chain with all the others. It returns the attestation's plot, or nil.
func (s *schemer) check(a *mail.Attestation) *plot {
	i := slices.IndexFunc(s.plots, func(p *plot) bool { return p.stream == a.Stream })
	if i < 0 {
		return nil
	}
	p := s.plots[i]
	for _, other := range slices.Concat(p.attested[mail.Outbox], p.attested[mail.Inbox], p.repeated) {
		if !p.passes(a.Position, other.Position) && !p.passes(other.Position, a.Position) {
			s.Fatalf("rivals were attested: %v and %v", a.Claim, other.Claim)
		}
	}
	return p
}

// note checks an attestation, and keeps it for the schemers to use.
func (s *schemer) note(a *mail.Attestation) {
	same := func(old *mail.Attestation) bool { return old.Claim == a.Claim && old.Key == a.Key }
	if p := s.check(a); p != nil && !slices.ContainsFunc(p.attested[a.Box], same) {
		p.attested[a.Box] = append(p.attested[a.Box], a)
	}
}

// expectArrived fails unless a message has had a receipt, and is in the inboxes of the honest part of a quorum.
func (s *schemer) expectArrived(plot int, number uint64) {
	p := s.plots[plot]
	covers := func(a *mail.Attestation) bool { return a.Position.Number >= number }
	if !slices.ContainsFunc(slices.Concat(p.attested[mail.Inbox], p.repeated), covers) {
		s.Errorf("message %d of stream %d was accepted, and has no receipt", number, plot)
	}
	lacking := slices.DeleteFunc(s.honest(mail.Inbox), func(n *node) bool {
		return core.InboxHead(n.machine, p.stream).Number >= number
	})
	if len(lacking) > 1 {
		s.Errorf("message %d of stream %d was accepted, and %d honest members lack it", number, plot, len(lacking))
	}
}

func (s *schemer) grow(p *plot) {
	if !p.honest && len(p.tips) > 0 && s.random.IntN(2) == 0 {
		p.at = oneOf(s, p.path(oneOf(s, p.tips))).After
	}
	size := s.random.IntN(50)
	count := oneOf(s, []int{1, 1, 1, 1, 2, 2, 3, 5, 5, 50})
	if s.random.IntN(80) == 0 {
		count, size = 14, mail.MaxPayload-size
	}
	for _, m := range p.write(count, size) {
		p.messages[m.Position(s.Network)] = m
	}
	p.tips = append(p.tips, p.at)
}

// stretch returns some messages that end at one of the later tips.
func (s *schemer) stretch(p *plot) (run []mail.Message, at mail.Position) {
	at = oneOf(s, p.tips[max(len(p.tips)-3, 0):])
	if run = p.path(at); s.random.IntN(3) == 0 {
		run = run[s.random.IntN(len(run)):]
	}
	return run[max(len(run)-mail.Window, 0):], at
}

func (s *schemer) attestation(p *plot, box mail.Box) *mail.Attestation {
	if all := p.attested[box]; len(all) > 0 {
		return oneOf(s, all[max(len(all)-4, 0):])
	}
	return nil
}

// propose gives an item to some honest members, and keeps the attestation if their votes make one.
func (s *schemer) propose(item peer.Item) {
	liar, honest := s.liars[item.Box], s.honest(item.Box)
	s.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	status := s.status(honest[0])
	m, a := s.attempt(status.Ref, seats, item)
	tally := s.NewTally(status.Key.Roster, a.Digest(s.Network))
	tally.Add(liar.Key, s.Sign(liar.secret, a.Digest(s.Network)))
	for _, n := range honest[:1+s.random.IntN(len(honest))] {
		for _, vote := range only[*peer.Vote](s.tell(n, liar.Key, m)) {
			tally.Add(n.Key, vote.Signature)
		}
	}
	var ok bool
	if a.Certificate, ok = tally.Certificate(status.Key.Roster.Quorum()); ok {
		s.note(a)
	}
}

func (s *schemer) move(p *plot) {
	source, destination := oneOf(s, s.honest(mail.Outbox)), oneOf(s, s.honest(mail.Inbox))
	run, at := s.stretch(p)
	certificate, receipt := s.attestation(p, mail.Outbox), s.attestation(p, mail.Inbox)
	ack := mail.NewAck(s.Network, s.recipientKey, p.stream, new(oneOf(s, run)).Position(s.Network))
	tell := func(m ...peer.Message) { s.tell(source, s.liars[0].Key, m...) }
	switch choice := s.random.IntN(20); {
	case choice < 1:
		s.grow(p)
	case choice < 3 && certificate != nil:
		update := stream.Update{Stream: p.stream, Messages: p.path(certificate.Position), Evidence: stream.Evidence{Certificate: certificate}}
		s.propose(peer.Item{Update: update, Position: oneOf(s, []mail.Position{certificate.Position, certificate.Position, at}), Kept: true})
	case choice < 7:
		s.propose(peer.Item{Update: stream.Update{Stream: p.stream, Messages: run, Evidence: stream.Evidence{Attestation: receipt}}, Position: at})
	case choice < 9 && certificate != nil:
		tell(&peer.Forward{Messages: run}, &peer.Accepted{Attestation: *certificate})
	case choice < 10:
		tell(&peer.Forward{Messages: run})
	case choice < 11:
		id := s.call(source, call.Send{Messages: run})
		if p.honest {
			s.honestCalls = append(s.honestCalls, id)
		}
	case choice < 12 && certificate != nil:
		tell(&peer.Accepted{Attestation: *certificate})
	case choice < 13 && receipt != nil:
		tell(oneOf(s, []peer.Message{&peer.Delivered{Receipt: *receipt}, &peer.Release{Update: stream.Update{Stream: p.stream, Evidence: stream.Evidence{Attestation: receipt}}}}))
	case choice < 14:
		other, _ := s.stretch(p)
		s.propose(peer.Item{Update: stream.Update{Stream: p.stream, Evidence: stream.Evidence{Rivals: mail.Headers(oneOf(s, run), oneOf(s, other))}}, Position: at})
	case choice < 16 && certificate != nil:
		all := p.path(certificate.Position)
		update := stream.Update{Box: mail.Inbox, Stream: p.stream, Messages: all[s.random.IntN(2)*s.random.IntN(len(all)):], Evidence: stream.Evidence{Attestation: certificate}}
		if s.random.IntN(2) == 0 {
			update.Ack = &ack
		}
		s.propose(peer.Item{Update: update, Position: oneOf(s, []mail.Position{certificate.Position, new(oneOf(s, all)).Position(s.Network)})})
	case choice < 17:
		s.call(destination, call.Acknowledge{Acks: []mail.Ack{ack}})
		s.readers[s.call(destination, call.Read{Pass: mail.NewPass(s.Network, s.recipientKey, destination.Key, s.now)})] = destination
	case choice < 18:
		box := s.random.IntN(2)
		n := []*node{source, destination}[box]
		for _, m := range s.rounds[n] {
			objection := peer.Objection{Item: s.random.IntN(len(m.Items)), Ground: peer.Ground(s.random.IntN(5)), Head: new(oneOf(s, run)).Number(), Rivals: mail.Headers(run[:s.random.IntN(2)]...)}
			s.tell(n, s.liars[box].Key, &peer.Decline{Round: m.Round, Objections: []peer.Objection{objection}})
		}
	case choice < 19 && receipt != nil:
		for _, token := range s.tokens {
			s.tell(source, s.liars[1].Key, &peer.Greeting{Token: token, After: new(oneOf(s, run)).Number()}, &peer.Receipt{Token: token, Attestation: *receipt, Busy: s.random.IntN(2) == 0})
		}
	case choice == 19 && s.random.IntN(4) == 0:
		s.apart = !s.apart
	case choice == 19 && s.random.IntN(12) == 0:
		n := oneOf(s, []*node{source, destination})
		s.start(n)
		for id, at := range s.readers {
			if at == n {
				delete(s.readers, id)
			}
		}
	}
}

// read takes what the readers have been sent, and asks for more.
func (s *schemer) read() {
	for id := call.ID(1); id <= s.calls; id++ {
		if n, ok := s.readers[id]; ok && has[call.Mail](s.network, id) {
			s.events[id] = nil
			s.turn(n, core.Call{ID: id, Request: call.More{}})
		}
	}
}

// Once the schemers stop, honest mail that was certified, and any that was accepted, must arrive within 30 s. Nothing may stay held, and every member must take new mail.
func TestWellSignedSchemesLeaveNothingStuck(t *testing.T) {
	t.Parallel()
	for seed := range *schemerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchemer(t, seed)
			for range 60 {
				p := oneOf(s, s.plots[max(len(s.plots)-2, 0):])
				switch s.random.IntN(5) {
				case 0:
					p = oneOf(s, s.plots[:2])
				case 1, 2:
					p = s.hatch(false)
				}
				for range 1 + s.random.IntN(25) {
					if s.move(p); s.random.IntN(6) == 0 {
						s.run(0)
					}
				}
				s.run(time.Duration(s.random.IntN(3)*s.random.IntN(700)) * time.Millisecond)
				s.read()
			}
			s.apart = false
			owed := make([]uint64, len(s.plots))
			for i, p := range s.plots {
				for _, a := range p.attested[mail.Outbox] {
					if p.honest || a.Kept {
						owed[i] = max(owed[i], a.Position.Number)
					}
				}
			}
			s.run(30 * time.Second)
			for i, number := range owed {
				if number > 0 {
					s.expectArrived(i, number)
				}
			}
			for _, id := range s.honestCalls {
				if errors.Is(s.outcome(id), mail.ErrConflict) || errors.Is(s.outcome(id), mail.ErrSignature) {
					t.Errorf("an honest sender was told: %v", s.outcome(id))
				}
			}
			for _, n := range s.honest(mail.Outbox) {
				id := s.post(n)
				if s.run(10 * time.Second); s.outcome(id) != nil {
					t.Errorf("afterwards a sender got from %s: %v", n.Endpoint, s.outcome(id))
				}
			}
			for _, n := range s.honest(mail.Outbox) {
				if status := s.status(n); status.Held > 0 || seed%2 == 1 && s.now.Sub(status.Key.Birth) > time.Minute {
					t.Errorf("%s still holds %d messages, under a key that is %v old", n.Endpoint, status.Held, s.now.Sub(status.Key.Birth))
				}
			}
		})
	}
}
