package attack

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// In its first ticks, some of a stuffer's streams are a window long, which comes to more than any account holds.
	longTicks   = 4
	longStreams = 8
	// StuffMany brings as many messages, one to a stream.
	manyProposals = longStreams * mail.Window / peer.MaxItems
	// Until the deadline for real mail is past, it brings short ones, to be taken over ahead of that.
	stuffTicks = 50
)

// stuffer is a member that fills its fellows' outboxes with mail that it never
// carries. Every stream is properly signed, by an identity made for the purpose.
type stuffer struct {
	*agent
	kind  Kind
	ticks int
	showcase
}

func newStuffer(a *agent, kind Kind) *stuffer {
	return &stuffer{agent: a, kind: kind}
}

func (s *stuffer) tick() {
	own := s.own()
	if !own.Roster.Has(s.self.Key) || s.ticks == stuffTicks {
		return
	}
	s.ticks++
	var victims []chain.Node
	for _, member := range own.Members {
		if s.group[member.Key] == nil {
			victims = append(victims, member)
		}
	}
	long := 0
	if s.ticks <= longTicks {
		long = longStreams
	}
	items, rivals := s.outboxes(own.Prefix, long)
	switch s.kind {
	case StuffFew:
		s.bring("outboxes brought", victims[:own.Roster.Quorum()-1], items)
	case StuffRivals:
		// With the group's votes withheld, one rival leaves a round neither won nor lost.
		s.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		s.bring("outboxes brought", victims[1:], items)
		s.bring("rivals brought", victims[:1], rivals)
	case StuffSync:
		for i := range items {
			s.add(s.agent, items[i].Update, items[i].Position)
		}
		// A member that finds itself behind in an inbox starts a sync.
		gap := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.open(own.Prefix, s.within(own.Prefix))}, Position: items[0].Position}
		s.bring("syncs provoked", victims, []peer.Item{gap})
	case StuffMany:
		for i := 0; i < manyProposals && s.ticks <= longTicks; i++ {
			items, _ = s.outboxes(own.Prefix, 0)
			s.bring("outboxes brought", victims, items)
		}
	default:
		s.bring("outboxes brought", victims, items)
	}
}

// bring proposes items with nobody asked to vote. Every other time, it says that it has only taken them over.
func (s *stuffer) bring(what string, to []chain.Node, items []peer.Item) {
	for i := range items {
		items[i].SecondHand = s.ticks%2 == 0
	}
	s.sendAll(what, to, &peer.Propose{Key: s.own().Ref, Round: s.random.Uint64(), Items: items})
}

// outboxes makes a proposal's streams, of which some are long, and for StuffRivals another version of each.
func (s *stuffer) outboxes(under address.Prefix, long int) (items, rivals []peer.Item) {
	for i := range peer.MaxItems {
		length := 1
		if i < long {
			length = mail.Window
		}
		clear(s.senders)
		name := s.open(under, s.within(under.Shorten(0)))
		items = append(items, s.outbox(s.sender(under), name, length, 0))
		if s.kind == StuffRivals {
			rivals = append(rivals, s.outbox(s.sender(under), name, length, 1))
		}
	}
	return items, rivals
}

func (s *stuffer) outbox(sender *quorum.Secret, name mail.Stream, length int, version byte) peer.Item {
	item := peer.Item{Update: stream.Update{Stream: name, Messages: make([]mail.Message, length)}}
	for i := range item.Messages {
		item.Messages[i], item.Position = mail.NewMessage(s.net, sender, name, item.Position, []byte{version})
	}
	return item
}

// asked turns senders away, or its own empty outboxes would be their way in.
func (s *stuffer) asked(id call.ID, request call.Request) call.Request {
	if _, ok := request.(call.Send); ok {
		s.reply("senders refused", id, call.Refused{Reason: mail.ErrOverloaded}, true)
		return nil
	}
	return request
}

func (s *stuffer) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if _, ok := message.(*peer.Propose); ok {
		s.count("proposals ignored")
		return nil
	}
	s.note(message)
	return message
}

func (s *stuffer) say(_ chain.Contact, message peer.Message) peer.Message {
	return s.show(s.agent, "outboxes", message)
}
