package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/membership"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These are the tests of ending_test.go in which a member is hostile.

// echo is a member of the sender's section that keeps each certificate for a stream, and offers it for ever. It also
// asks for new ones. Otherwise it is honest.
type echo struct {
	core.Machine
	node  *Node
	first *letter
	kept  []mail.Attestation
}

func (a *ages) echo(s *Stream, n *Node) *echo {
	e := &echo{Machine: n.machine, node: n, first: s.letters[0]}
	n.machine, n.hostile = e, true
	var again func()
	again = func() {
		e.replay(a)
		a.after(a.hour/10, again)
	}
	again()
	return e
}

const echoRound = 1 << 50

func (e *echo) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok {
		messages, _ := peer.Decode(frame.Data)
		for _, m := range messages {
			if greeting, ok := m.(*peer.Greeting); ok && greeting.Token>>32 == echoRound>>32 {
				certified := &peer.Certified{Token: greeting.Token, Attestation: e.kept[uint16(greeting.Token)], Messages: []mail.Message{e.first.Message}}
				e.node.host.observe(func() { e.say(e.node.w.byKey[frame.From], certified) })
			}
		}
	}
	e.Machine.Step(now, in)
}

func (e *echo) say(to *Node, m peer.Message) {
	if e.node.Up() {
		e.node.send(core.Send{To: to.Contact, Data: peer.Encode(m)})
	}
}

func (e *echo) replay(a *ages) {
	m := e.first.Message
	x := e.first.stream.from.call(pick(a.dice, a.Members(mail.AddressOf(m.Stream.Sender))), call.Send{Messages: []mail.Message{m}, Known: chain.Known{
		Heads: []chain.Ref{{Generation: 1 << 40}}, // so that no stored receipt will do
	}}, func(event call.Event) {
		accepted, ok := event.(call.Accepted)
		if ok && !slices.ContainsFunc(e.kept, func(old mail.Attestation) bool { return old.Key == accepted.Attestation.Key }) {
			e.kept = append(e.kept, accepted.Attestation)
		}
	})
	a.after(patience, x.hangUp)
	for i := max(len(e.kept)-8, 0); i < len(e.kept); i++ {
		token := echoRound | a.dice.Uint64()&0xffff0000 | uint64(i)
		parcel := &peer.Parcel{From: e.node.Contact, Token: token, Stream: m.Stream, Number: 1}
		e.say(pick(a.dice, a.Members(m.Stream.Recipient)), &peer.Packet{To: m.Stream.Recipient, Cargo: peer.Cargo{Body: peer.Encode(parcel)}, Passed: true})
	}
}

func TestAForgottenStreamCannotBeReplayed(t *testing.T) {
	t.Parallel()
	for _, hours := range []time.Duration{0, 4} {
		t.Run(fmt.Sprint("after a partition of ", int(hours), " hours"), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 6, "0", "1")
			s, other := a.pair("0", "1"), a.pair("0", "1")
			a.chat(a.hour, other)
			cut := a.Partition(a.Members(s.to.Address)...)
			s.Send(1, 100)
			name, e := s.name, a.echo(s, a.ordinary("0")[0])
			a.Run(hours * a.hour)
			cut.Heal()
			a.Await("reading", time.Minute, func() bool { return s.acked == 1 })
			a.Run(5 * time.Second) // for all members to hear of it
			s.from.Away()          // so that its outbox stays
			end := a.now + a.day
			for a.holders(mail.Inbox, name) > 0 && a.now < end && !a.failed() {
				other.Send(1, 100) // which keeps the table fresh
				a.staysForgotten(name, a.hour/4)
			}
			a.must(a.holders(mail.Inbox, name) == 0 && len(e.kept) > 0, "it is not forgotten, or none of %d certificates was replayed", len(e.kept))
			a.staysForgotten(name, 8*a.hour)
			a.finish()
		})
	}
}

// pose has a mole show a record in every tree that it names, and returns how many votes it has had for its round.
func (z *mole) pose(record *stream.Record, shown stream.Update) (votes *int) {
	facade, votes := attack.NewFacade(z.node.disk), new(int)
	facade.Add(record, shown)
	z.mute = func(m peer.Message) bool {
		facade.Dress(z.w.Network, z.node.secret, m)
		return false
	}
	z.swallow = func(_ quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Fetch:
			facade.Hear(m)
		case *peer.Vote:
			if m.Round == echoRound {
				*votes++
			}
		}
		return false
	}
	return votes
}

func (z *mole) propose(update stream.Update, position mail.Position) {
	key := z.key()
	z.sayToAll(&peer.Propose{Key: key.Ref, Round: echoRound, Voters: 1<<len(key.Roster) - 1, Items: []peer.Item{{Update: update, Position: position}}})
}

// nudge has the members think that they are behind, so that they copy several others at once.
func (z *mole) nudge() {
	item := peer.Item{Update: stream.Update{Box: mail.Inbox}, Position: mail.Position{Number: 1}}
	z.sayToAll(&peer.Propose{Key: z.key().Ref, Items: []peer.Item{item}})
}

// It has a message that the sender signed too late, and so will sign again in another stream.
func TestNoMemberAddsToAClosedStream(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "0", "1")
	s, cut := a.pair("0", "1"), a.Partition(a.Members(Prefix("1").First())...)
	s.Send(1, 100)
	a.Await("acceptance", Deadline, func() bool { return s.accepted == 1 })
	away := s.from.Away()
	s.Send(1, 100)
	first, late := *s.letters[0].signed(), *s.letters[1].signed()
	name, z := s.name, newMole(a.World, a.ordinary("0")[0])
	a.Run(2 * a.hour)
	update := stream.Update{Stream: name, Messages: []mail.Message{first.Message, late.Message}}
	votes := z.pose(&stream.Record{Summary: stream.Summary{Stream: name, Head: late.Position}}, update)
	z.propose(update, late.Position)
	z.nudge()
	a.Run(a.hour / 2)
	a.must(!a.reaches(name, 2), "a closed outbox has grown")
	cut.Heal()
	a.Run(3 * a.hour)
	z.propose(stream.Update{Stream: name}, first.Position)
	a.Run(a.hour)
	a.must(*votes == 0, "%d members voted for a stream that is settled", *votes)
	away.Heal()
	a.awaitForgotten(mail.Outbox, name, a.day)
	z.propose(update, late.Position)
	z.nudge()
	a.Run(a.hour / 2)
	a.must(!a.reaches(name, 1), "a forgotten outbox has come back")
	a.finish()
}

func (l *letter) signed() *clientcore.Signed {
	return &clientcore.Signed{Message: l.Message, Position: l.position}
}

// It shows the message as unread, with its certificate. That is under a key which has been superseded, but has not expired.
func TestAMemberThatNeverForgetsBringsNothingBack(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "*")
	s := a.pair("*", "*")
	var certificate *mail.Attestation
	s.told = func(result clientcore.Result) {
		if accepted, ok := result.(clientcore.Accepted); ok {
			certificate = accepted.Attestation
		}
	}
	s.Send(1, 100)
	a.Run(10 * time.Second)
	a.must(certificate.Box == mail.Outbox, "the receipt came first")
	first := s.letters[0]
	shown := stream.Update{Box: mail.Inbox, Stream: s.name, Messages: []mail.Message{first.Message}, Evidence: stream.Evidence{Attestation: certificate}}
	z := newMole(a.World, a.ordinary("*")[0])
	z.pose(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.name, Head: first.position}}, shown)
	a.awaitForgotten(mail.Inbox, s.name, 6*a.hour)
	forgetting := z.key().Ref
	a.Await("the next root", 2*a.hour, func() bool { return z.key().Ref != forgetting })
	a.Run(time.Second)
	a.must(a.ledger.keys[certificate.Key.ID].Live(a.Network, a.Now().Add(time.Second)), "the certificate has expired, so the attack would prove nothing")
	z.nudge()
	a.staysForgotten(s.name, 3*a.hour)
	a.finish()
}

func TestAMemberThatNeverForgetsHoldsNobodyBack(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "*")
	s := a.pair("*", "*")
	s.Send(1, 100)
	a.Run(10 * time.Second)
	head := s.letters[0].position
	ack := mail.NewAck(a.Network, s.to.identity.Secret, s.name, head)
	record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.name, Head: head, Released: head}, Ack: &ack}
	z := newMole(a.World, a.ordinary("*")[0])
	z.pose(record, stream.Update{Box: mail.Inbox, Stream: s.name})
	a.awaitForgotten(mail.Inbox, s.name, 6*a.hour)
	z.nudge()
	for range 16 {
		a.Run(a.hour / 8)
		a.must(a.holders(mail.Inbox, s.name) == 0, "%d members have not forgotten", a.holders(mail.Inbox, s.name))
	}
	a.finish()
}

func TestNoMemberVotesForFalseDebts(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "*")
	z, lies := newMole(a.World, a.firstLeader(a.Sections()[0], 1)), 0
	z.mute = func(message peer.Message) bool {
		var p membership.Proposal
		if b, ok := message.(*peer.Ballot); ok && b.Message.Prevote != nil && wire.Decode(b.Message.Value, &p) == nil {
			p.Debts, lies = []chain.Debt{{Until: p.Birth}}, lies+1
			config, m := agreement.Config{Domain: a.Network.Domain, Key: b.Key.ID, Secret: z.node.secret}, &b.Message
			m.Value = wire.Encode(&p)
			m.Prevote = config.Vote(agreement.Position{Round: m.Round, Step: agreement.Prevote}, config.Hash(m.Value))
		}
		return false
	}
	for range 8 {
		a.Run(a.hour / 2)
		a.must(len(z.key().Debts) == 0, "the section lists a debt that it has not")
	}
	a.must(lies > 0, "the liar never led")
	a.finish()
}

// ender is a member that hands messages on, and tells their sender that its stream has closed without them.
type ender struct {
	core.Machine
	endings map[call.ID]call.Ended
}

func (e ender) Step(now time.Time, in core.Input) {
	if c, ok := in.(core.Call); ok {
		if send, ok := c.Request.(call.Send); ok {
			e.endings[c.ID] = call.Ended{Head: send.Messages[0].After, Settled: true}
		}
	}
	e.Machine.Step(now, in)
}

func (e ender) Flush(now time.Time) core.Effects {
	effects := e.Machine.Flush(now)
	for i, reply := range effects.Replies {
		if ending, ok := e.endings[reply.Call]; ok {
			effects.Replies[i] = call.Reply{Call: reply.Call, Event: ending, Last: true}
		}
	}
	return effects
}

func TestAFalseEndingMakesNoDuplicate(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "*")
	s, lies := a.pair("*", "*"), 0
	s.Send(1, 100)
	a.Drain()
	for range 4 {
		n := s.from.Node()
		liar := ender{n.machine, map[call.ID]call.Ended{}}
		n.machine, n.hostile = liar, true
		s.Send(1, 100)
		a.Drain()
		n.machine, n.hostile, lies = liar.Machine, false, lies+len(liar.endings)
	}
	a.must(a.finish().Resigned == 0 && lies > 0, "a message was signed again, or the sender heard %d lies", lies)
}

// A reader that remembers nothing cannot tell mail that it has acknowledged from mail that a member keeps back.
func TestAReaderKeepsTheOrderOfStreamsWhateverMembersServe(t *testing.T) {
	t.Parallel()
	for _, drain := range []bool{false, true} {
		t.Run(fmt.Sprint("drain ", drain), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 7, "0", "1")
			s := a.pair("0", "1")
			a.chat(2*a.hour, s)
			a.Run(2 * a.hour)
			s.to.input(clientcore.Cancel{Task: &s.to.reading.task})
			a.chat(10*a.hour, s)
			a.Drain()
			hidden := s.letters[s.acked].Stream
			a.must(a.holders(mail.Inbox, s.letters[0].Stream) == 0 && a.holders(mail.Inbox, hidden) > 0, "the wrong streams are forgotten")
			members := a.Members(s.to.Address)
			for i := range members {
				honest := members[i].machine
				members[i].machine, members[i].hostile = hider{honest, hidden}, true
				s.read = s.acked
				s.to.startReading(&reading{}, drain)
				a.Await("reading", Deadline, func() bool { return s.Unread() == 0 })
				members[i].machine, members[i].hostile = honest, false
			}
			a.finish()
		})
	}
}

// hider is a member that leaves one stream out of the mail.
type hider struct {
	core.Machine
	stream mail.Stream
}

func (h hider) Step(now time.Time, in core.Input) {
	if c, ok := in.(core.Call); ok {
		if read, ok := c.Request.(call.Read); ok {
			read.Seen = slices.DeleteFunc(slices.Clone(read.Seen), func(c call.Cursor) bool { return c.Stream.Closes == h.stream.Closes })
			read.Seen = append(read.Seen, call.CursorAt(h.stream, 1<<40))
			c.Request = read
			in = c
		}
	}
	h.Machine.Step(now, in)
}
