package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// These are the tests of ages_test.go in which a member is hostile.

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

func TestAStreamThatWasReadCannotBeReplayed(t *testing.T) {
	t.Parallel()
	for _, hours := range []time.Duration{0, 4} {
		t.Run(fmt.Sprint("after a partition of ", int(hours), " hours"), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 6, "0", "1")
			s, other := a.pair("0", "1"), a.pair("0", "1")
			a.chat(a.hour, other)
			cut := a.Partition(a.Members(s.to.Address)...)
			s.Send(1, 100)
			e := a.echo(s, a.ordinary("0")[0])
			a.Run(hours * a.hour)
			cut.Heal()
			a.Await("reading", time.Minute, func() bool { return s.acked == 1 })
			a.Run(5 * time.Second) // for all members to hear of it
			for range 48 {
				other.Send(1, 100) // which keeps the table fresh
				a.staysRead(s.name, a.hour/4)
			}
			a.must(len(e.kept) > 1, "only %d certificates were replayed", len(e.kept))
			a.finish()
		})
	}
}
