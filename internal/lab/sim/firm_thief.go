package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// thief has a removed device's key. It sees every member's disk, keeps to no protocol, and calls all the members.
type thief struct {
	*party
	ring  secrecy.Ring // all that any list gives it
	rules []mail.Stream
}

// prowl tries everything every few seconds, and for a while after the faults have ended.
func (t *thief) prowl() {
	f, w := t.f, t.f.w
	t.party.thief = t
	inboxes := t.spy()
	for _, n := range w.Members(t.address()) {
		if n.Up() && (n.hostile || f.dice.chance(0.5)) {
			t.send(n)
			t.read(n)
			t.discard(n, inboxes)
		}
	}
	if !f.settling {
		w.after(f.dice.between(time.Second, 6*time.Second), t.prowl)
	}
}

// spy takes the secrets in the members' lists, and returns the furthest copy of each of the firm's inboxes.
func (t *thief) spy() (inboxes []*stream.Entry) {
	for _, n := range t.f.w.Members(t.address()) {
		ledger, boxes := n.storedBoxes()
		for _, e := range boxes {
			if e.Box != mail.Inbox || e.Stream.Recipient != t.address() || e.Held() == 0 {
				continue
			}
			if slices.Contains(t.rules, e.Stream) && !n.hostile {
				t.f.w.fail(Genuine, "%v has recorded a rule of %s, which was removed before", n, t.name)
			}
			if rule := space.RuleIn(ledger, e); e.Stream.IsRule() && rule != nil && mail.ParseKeyList(rule) != nil {
				t.ring.Take(t.secret, mail.ParseKeyList(rule))
			}
			if i := slices.IndexFunc(inboxes, func(known *stream.Entry) bool { return known.Stream == e.Stream }); i < 0 {
				inboxes = append(inboxes, e)
			} else if e.Head.Number > inboxes[i].Head.Number {
				inboxes[i] = e
			}
		}
	}
	return inboxes
}

func (t *thief) call(n *Node, request call.Request, hear func(call.Event)) {
	ready, connects := t.connect(n)
	x := t.dial(n, request, ready, connects, func(event call.Event, _ bool) { hear(event) })
	t.f.w.after(20*time.Second, x.hangUp)
}

// send offers a letter, or a rule that blocks a partner or lists the thief again.
func (t *thief) send(n *Node) {
	f, w, partner := t.f, t.f.w, pick(t.f.dice, t.f.partners)
	name := mail.Stream{Sender: t.secret.Public(), Grant: t.grant, Recipient: partner.address()}
	binary.BigEndian.PutUint64(name.Nonce[:], f.dice.Uint64()>>8)
	var m mail.Message
	if f.dice.chance(0.5) {
		m = t.sign(f.newLetter(t.party, partner), name, mail.Position{}).Message
	} else {
		name.Recipient = t.address()
		copy(name.Nonce[:], mail.RuleNonce)
		payloads := [][]byte{
			mail.Rule{Block: true, Sender: partner.key()}.Payload(),
			mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.PlaceOf(t.secret.Public())}.Payload(),
		}
		m, _ = mail.NewMessage(w.Network, t.secret, name, mail.Position{}, pick(f.dice, payloads))
		t.rules = append(t.rules, name)
	}
	t.call(n, call.Send{Messages: []mail.Message{m}}, func(event call.Event) {
		accepted, ok := event.(call.Accepted)
		a := &accepted.Attestation
		if key := w.ledger.keys[a.Key.ID]; ok && key != nil && a.Stream == name &&
			certified(w.Network.Summed(), key.Roster, a.Digest(w.Network), &a.Certificate) {
			w.fail(Genuine, "section %v has certified a message of %s, which was removed before", a.Key, t.name)
		}
	})
}

func (t *thief) read(n *Node) {
	w := t.f.w
	pass := mail.NewPass(w.Network, t.secret, n.Contact.Key, w.Now())
	pass.Grant = t.grant
	t.call(n, call.Read{Pass: pass}, func(event call.Event) {
		if _, served := event.(call.Mail); served && !n.hostile {
			w.fail(Genuine, "%v has served %s, which was removed before", n, t.name)
		}
	})
}

// discard acknowledges all mail and all lists, for everyone or as the only device. The devices' reading shows any loss.
func (t *thief) discard(n *Node, inboxes []*stream.Entry) {
	sole := mail.Device{Number: 1, Of: 1, List: mail.ListVersion(t.f.w.Network, []mail.DeviceKey{mail.PlaceOf(t.secret.Public())})}
	for _, e := range inboxes[max(len(inboxes)-8, 0):] {
		ack := t.grant.Ack(t.f.w.Network, t.secret, pick(t.f.dice, []mail.Device{{}, {}, sole}), e.Stream, e.Head)
		t.call(n, call.Acknowledge{Acks: []mail.Ack{ack}}, func(call.Event) {})
	}
}

// recruitAccomplices has as many members of the firm's section as the assumptions allow work with any thief. They sign
// for each list, and then act as if there were none: they serve, propose, vote for and report all that a thief signs.
func (f *firm) recruitAccomplices() {
	w := f.w
	for _, n := range shuffled(f.dice, w.Members(f.owner.address())) {
		if w.assumptions.corruptible(n) {
			w.assumptions.allowance--
			w.note("attacker accomplice", "node", n)
			n.hostile, n.accomplice = true, true
			n.stop(false)
			n.Start()
		}
	}
}

// storeOf returns what a node's machine is given for its disk.
func storeOf(n *Node) kv.Store {
	if n.accomplice {
		return listless{n.disk}
	}
	return n.disk
}

// listless is a disk from which no mail.KeyList can be read.
type listless struct{ kv.Store }

func (s listless) Get(key []byte) ([]byte, bool) {
	value, ok := s.Store.Get(key)
	var m mail.Message
	hash := value[:min(len(value), len(quorum.Hash{}))]
	if key[0] != kv.Bodies || wire.Decode(value[len(hash):], &m) != nil || !m.Stream.IsRule() || mail.ParseKeyList(&m) == nil {
		return value, ok
	}
	m.Payload = make([]byte, len(m.Payload))
	return wire.Join(hash, &m), true
}
