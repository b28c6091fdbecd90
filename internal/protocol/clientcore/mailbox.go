package clientcore

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// List is finished once more than a third of the section list the Contents, and a quorum list no more.
type List struct {
	Task     *Task
	Identity *Identity
	Contents *Contents
}

// HasMore asks whether any of a quorum lists a letter beyond the numbers that are Known of each stream.
type HasMore struct {
	Task     *Task
	Identity *Identity
	Known    map[mail.Stream]uint64
	More     *bool
}

// Discard drops the waiting mail of some streams, for all devices. Which is called as a Check is, and shown no rule.
type Discard struct {
	Task     *Task
	Identity *Identity
	Which    func(*call.Unread) bool
}

// SetRule has a rule recorded, and then drops those about the same sender that were there before it was sent.
// So of two rules that are made at once, at most one drops the other.
type SetRule struct {
	Task     *Task
	Identity *Identity
	Rule     mail.Rule
}

// DropRules drops all rules about a sender.
type DropRules struct {
	Task     *Task
	Identity *Identity
	Sender   quorum.PublicKey
}

// mailbox lists and changes an identity's mailbox, for one task.
type mailbox struct {
	m        *Machine
	identity *Identity
	task     *Task
	end      func(error) // ends the task
}

func (m *Machine) mailboxFor(t *Task, id *Identity) mailbox {
	return mailbox{m, id, t, func(err error) { m.finish(t, err) }}
}

func (b mailbox) succeed() { b.end(nil) }

func (in List) apply(m *Machine) {
	b := m.mailboxFor(in.Task, in.Identity)
	b.agreeOn(call.List{}, func(agreed listing) {
		*in.Contents = agreed.contents()
		b.succeed()
	})
}

func (in HasMore) apply(m *Machine) {
	b := m.mailboxFor(in.Task, in.Identity)
	beyond := func(u call.Unread) bool {
		return !u.Stream.IsRule() && !u.Stream.Unlocks && u.Head.Number > in.Known[u.Stream]
	}
	b.poll(byQuorum(func(l *lister, done func(error)) {
		more := false
		l.list(call.List{}, func(page []call.Unread) ([]mail.Ack, error) {
			more = more || slices.ContainsFunc(page, beyond)
			return nil, nil
		}, func(err error) {
			*in.More = *in.More || err == nil && more
			done(err)
		})
	}), b.succeed)
}

// An unlock is signed after its letters have receipts. So a drop of letters that begins once an unlock has been listed
// covers all that this opens. Any other unlock stays, until the devices find that its letters have gone. So do those
// of the identity's own key, which open anyone's letters.
func (in Discard) apply(m *Machine) {
	b, listed := m.mailboxFor(in.Task, in.Identity), map[StreamEnd]bool{}
	letters := func(u *call.Unread) bool { return !u.Stream.IsRule() && !u.Stream.Unlocks && in.Which(u) }
	b.poll(byQuorum(func(l *lister, done func(error)) {
		var unlocks []StreamEnd
		b.dropAt(l, call.List{}, func(u *call.Unread) bool {
			if u.Stream.Unlocks && !secrecy.ByOwner(&u.Stream) && in.Which(u) {
				unlocks = append(unlocks, StreamEnd{u.Stream, u.Head})
			}
			return letters(u)
		}, func(err error) {
			for i := 0; err == nil && i < len(unlocks); i++ {
				listed[unlocks[i]] = true
			}
			done(err)
		})
	}), func() {
		if len(listed) == 0 {
			b.succeed()
			return
		}
		spent := maps.Clone(listed)
		b.drop(call.List{}, letters, func() {
			b.drop(call.List{}, func(u *call.Unread) bool { return spent[StreamEnd{u.Stream, u.Head}] }, b.succeed)
		})
	})
}

func (in SetRule) apply(m *Machine) {
	b := m.ruleMailbox(in.Task, in.Identity, in.Rule.Sender)
	b.rulesAbout(in.Rule.Sender, func(earlier map[mail.Stream]bool) {
		b.sendRule(in.Rule.Payload(), func() {
			if len(earlier) == 0 {
				b.succeed()
				return
			}
			b.drop(call.List{}, func(unread *call.Unread) bool { return earlier[unread.Stream] }, b.succeed)
		})
	})
}

func (in DropRules) apply(m *Machine) {
	b := m.ruleMailbox(in.Task, in.Identity, in.Sender)
	b.drop(call.List{}, func(unread *call.Unread) bool {
		rule, ok := mail.ParseRule(ruleIn(m.network, unread))
		return ok && rule.Sender == in.Sender
	}, b.succeed)
}

// takeDown goes on with one member's whole listing.
func (b mailbox) takeDown(l *lister, request call.List, then func(listing, error)) {
	said := listing{}
	l.list(request, func(page []call.Unread) ([]mail.Ack, error) {
		said.addPage(b.m.network, page)
		return nil, nil
	}, func(err error) { then(said, err) })
}

// agreeOn has the members list the mailbox until they agree.
func (b mailbox) agreeOn(request call.List, then func(listing)) {
	var heard *listings
	b.poll(func(roster quorum.Roster) pollStep {
		heard = &listings{roster, map[quorum.PublicKey]listing{}, map[quorum.PublicKey]listing{}, listing{}}
		return func(l *lister, done func(bool, error)) {
			b.takeDown(l, request, func(said listing, err error) {
				done(err == nil && heard.take(l.member.Key, said), err)
			})
		}
	}, func() { then(heard.agreed) })
}

// rulesAbout finds the streams of the rules about a sender that any of a quorum lists, and so all that have receipts.
func (b mailbox) rulesAbout(sender quorum.PublicKey, then func(map[mail.Stream]bool)) {
	streams := map[mail.Stream]bool{}
	b.poll(byQuorum(func(l *lister, done func(error)) {
		b.takeDown(l, call.List{}, func(said listing, err error) {
			for e := range said {
				if err == nil && e.rule && e.sender == sender {
					streams[e.stream] = true
				}
			}
			done(err)
		})
	}), func() { then(streams) })
}

// drop acknowledges some streams up to their heads. It does so at every member, by that member's own
// listing, until a quorum is through. One of those is honest and has whatever had a receipt, and tells the rest.
func (b mailbox) drop(request call.List, which func(*call.Unread) bool, then func()) {
	b.poll(byQuorum(func(l *lister, done func(error)) { b.dropAt(l, request, which, done) }), then)
}

// dropAt is through once the member no longer lists what it was given acknowledgements for. A listing comes from its
// disk, and the answer to those does not.
func (b mailbox) dropAt(l *lister, request call.List, which func(*call.Unread) bool, done func(error)) {
	n, dropped, signed := b.m.network, map[mail.Stream]uint64{}, request
	signed.Headers = true
	sign := func(page []call.Unread) (acks []mail.Ack, err error) {
		for i := range page {
			if !which(&page[i]) {
				continue
			}
			if !page[i].Signed(n) { // an acknowledgement of that could stop the stream
				return nil, errors.New("it lists a message that its sender has not signed")
			}
			acks = append(acks, b.identity.ack(n, mail.Device{}, page[i].Stream, page[i].Head))
			dropped[page[i].Stream] = page[i].Head.Number
		}
		return acks, nil
	}
	stays := func(u call.Unread) bool { return u.Head.Number-u.Messages < dropped[u.Stream] }
	confirm := func(page []call.Unread) ([]mail.Ack, error) {
		if slices.ContainsFunc(page, stays) {
			return nil, errors.New("it still lists what was discarded")
		}
		return nil, nil
	}
	l.list(signed, sign, func(err error) {
		if err != nil || len(dropped) == 0 {
			done(err)
			return
		}
		l.list(request, confirm, done)
	})
}
