package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The attackers of this file claim the best score, and so lead their sections for as long as the members let them.
// They vote as honest members do, and confirm every packet.

// Favoured reports whether a sender is one of the half that hostile leaders serve, so as to be seen to work.
func Favoured(sender quorum.PublicKey) bool { return sender[1]%2 == 0 }

// pretender only claims to be the best.
type pretender struct{ *agent }

func (pretender) say(_ chain.Contact, message peer.Message) peer.Message { return boast(message) }

// swallow drops a message, and confirms it if it is a packet that asks for that.
func (a *agent) swallow(what string, from quorum.PublicKey, message peer.Message) peer.Message {
	if packet, ok := message.(*peer.Packet); ok && packet.Confirm {
		a.send("false confirmations", chain.Contact{Key: from}, &peer.Confirm{Leader: a.self.Key})
	}
	a.count(what)
	return nil
}

func disfavoured(messages []mail.Message) bool {
	return len(messages) > 0 && !Favoured(messages[0].Stream.Sender)
}

// censor ignores the calls and the parcels of the senders that it does not favour.
type censor struct{ pretender }

func (c censor) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if m, ok := message.(*peer.Forward); ok && disfavoured(m.Messages) {
		return c.swallow("forwarded calls ignored", from, m)
	}
	if parcel, ok := parcelIn(message); ok && !Favoured(parcel.Stream.Sender) {
		return c.swallow("parcels dropped", from, message)
	}
	return message
}

func (c censor) asked(_ call.ID, request call.Request) call.Request {
	if r, ok := request.(call.Send); ok && disfavoured(r.Messages) {
		c.count("calls ignored")
		return nil
	}
	return request
}

// refuser tells the senders that it does not favour that the section is full.
type refuser struct{ pretender }

func (r refuser) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	m, ok := message.(*peer.Forward)
	if !ok || !disfavoured(m.Messages) {
		return message
	}
	last := &m.Messages[len(m.Messages)-1]
	r.send("members told that it is full", chain.Contact{Key: from}, &peer.Deferred{Stream: last.Stream, Number: last.Number(), Delay: peer.Full})
	return nil
}

func (r refuser) asked(id call.ID, request call.Request) call.Request {
	if send, ok := request.(call.Send); ok && disfavoured(send.Messages) {
		r.reply("clients told that it is full", id, call.Waiting{Full: true}, false)
		return nil
	}
	return request
}

// dawdler does all its work for mail, but each step only just before it would be given up on.
type dawdler struct{ pretender }

func (d dawdler) later(what string, in core.Input) {
	d.count(what)
	d.after(load.Timeout(0)*7/10, func() { d.inner.Step(d.now, in) }) // which leaves time for a round
}

func (d dawdler) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if !carriesMail(message) {
		return message
	}
	d.later("steps put off", core.Frame{From: from, Data: peer.Encode(message)})
	return nil
}

func (d dawdler) asked(id call.ID, request call.Request) call.Request {
	switch request.(type) {
	case call.Send, call.Hangup: // which must not overtake its call
		d.later("calls put off", core.Call{ID: id, Request: request})
		return nil
	}
	return request
}

// carriesMail reports whether a message is one of the steps between a call and its receipt, other than a round.
func carriesMail(message peer.Message) bool {
	switch message.(type) {
	case *peer.Forward, *peer.Greeting, *peer.Certified, *peer.Receipt:
		return true
	}
	_, ok := parcelIn(message)
	return ok
}

// hoarder has mail accepted, and lets no parcel or offer leave: neither its own section's, nor those that it should relay.
// It keeps its section's last certificate of darkness, shows that to only half of the members, and excuses every later
// turn with it. To half of the members that name a key of a destination it names another, and to the rest their own.
type hoarder struct {
	*agent
	darkness *peer.Darkness
}

func (h *hoarder) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if m, ok := message.(*peer.AskExcuse); ok && h.darkness != nil {
		renewed := *h.darkness
		renewed.Nonces = []peer.Nonce{m.Nonce}
		h.send("old excuses", chain.Contact{Key: from}, h.darkness)
		h.send("old excuses with new nonces", chain.Contact{Key: from}, &renewed)
	}
	if m, ok := message.(*peer.Faced); ok {
		named := *m
		if Favoured(from) {
			named.Key[0]++
		}
		h.send("keys named", chain.Contact{Key: from}, &named)
	}
	return message
}

func (h *hoarder) say(to chain.Contact, message peer.Message) peer.Message {
	if m, ok := message.(*peer.Darkness); ok {
		if h.darkness = m; !Favoured(to.Key) {
			return nil
		}
	}
	if _, ok := parcelIn(message); ok {
		h.count("parcels kept back")
		if packet := message.(*peer.Packet); packet.Confirm {
			return &peer.Packet{To: packet.To, Confirm: true} // or its node would take the hop for mute
		}
		return nil
	}
	return boast(message)
}

// idler greets the source of every parcel and offer, takes the certificate, and does nothing with it.
type idler struct{ pretender }

func (i idler) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if _, ok := message.(*peer.Certified); ok {
		return i.swallow("certificates ignored", from, message)
	}
	return message
}

// dropper loses half of the steps of mail, and of the proposals, so that it never fails for long.
type dropper struct{ pretender }

func (d dropper) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if _, proposal := message.(*peer.Propose); (proposal || carriesMail(message)) && d.oneIn(2) {
		return d.swallow("messages dropped", from, message)
	}
	return message
}

// boaster lies about nothing but its score.
type boaster struct{ *agent }

func (b boaster) say(_ chain.Contact, message peer.Message) peer.Message {
	if _, ok := message.(*peer.Receipt); ok {
		b.count("receipts sent")
	}
	return boast(message)
}

// complainer says with every receipt that its section is busy, so that others hold back their mail for it.
type complainer struct{ *agent }

func (c complainer) say(_ chain.Contact, message peer.Message) peer.Message {
	if receipt, ok := message.(*peer.Receipt); ok {
		c.count("receipts marked")
		receipt.Busy = true
	}
	return boast(message)
}
