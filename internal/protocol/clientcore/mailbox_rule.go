package clientcore

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// ruleResend is the Identity.Resend of a rule.
const ruleResend = 5 * time.Second

// ruleSending is a rule on its way, and the Owner of its stream. It has an Identity of its own, so that it is never
// saved, held, or taken for one of the application's messages.
type ruleSending struct {
	identity Identity
	task     *Task
	stream   *Stream
	then     func(error)
}

// sendRule goes on once a rule has its receipt.
func (b mailbox) sendRule(payload []byte, then func()) {
	m, secret := b.m, b.identity.Secret
	name, salt := b.identity.streamTo(b.identity.address()), m.fresh()
	binary.BigEndian.PutUint64(name.Nonce[:], m.fresh())
	copy(name.Nonce[:], mail.RuleNonce)
	sign := func(name mail.Stream, after mail.Position) Signed {
		message := mail.Message{Stream: name, After: after, Salt: salt, Payload: payload}
		position := message.Sign(m.network, secret)
		return Signed{Message: message, Position: position}
	}
	b.sendSigned(sign(name, mail.Position{}), sign, func(err error) {
		if err != nil {
			b.end(err)
		} else {
			then()
		}
	})
}

// sendSigned goes on once a rule's message has its receipt, or with the reason why it can get none.
func (b mailbox) sendSigned(rule Signed, rewrite Rewrite, then func(error)) {
	m := b.m
	r := &ruleSending{identity: b.identity.aside()}
	r.task, r.then = b.task.subtask(), func(err error) {
		m.end(&r.task.scope)
		then(err)
	}
	r.stream = m.NewStream(&r.identity, rule.Message.Stream)
	r.stream.Owner, m.ruleSendings = r, append(m.ruleSendings, r)
	r.stream.submit(rule, rewrite)
}

// fresh draws a number, and mixes in the time, since a machine that is put back to a snapshot draws the same again.
func (m *Machine) fresh() uint64 { return m.rand.Uint64() ^ uint64(m.now.UnixNano()) }

// streamOwner is a part of the machine that has a stream of its own, whose results the driver is not given.
type streamOwner interface{ hear(*Machine, Result) }

// ownerOf returns the part that a result is for, or nil.
func ownerOf(result Result) streamOwner {
	var s *Stream
	switch r := result.(type) {
	case Certified:
		s = r.Stream
	case Accepted:
		s = r.Stream
	case Delivered:
		s = r.Stream
	case Refused:
		s = r.Stream
	case Abandoned:
		s = r.Stream
	default:
		return nil
	}
	owner, _ := s.Owner.(streamOwner)
	return owner
}

func (r *ruleSending) hear(m *Machine, result Result) {
	if _, delivered := result.(Delivered); delivered {
		m.soon(waiter{&r.task.scope, r.then, nil})
	} else if abandoned, ok := result.(Abandoned); ok && abandoned.Moved == 0 {
		m.soon(waiter{&r.task.scope, r.then, abandoned.Reason})
	}
}

// stopEndedRules stops the rules whose tasks have ended, and tells those what has held them up.
func (m *Machine) stopEndedRules(error) {
	m.ruleSendings = slices.DeleteFunc(m.ruleSendings, func(r *ruleSending) bool {
		if !r.task.scope.over() {
			return false
		}
		if refusal := r.stream.Refusal(); refusal != nil {
			r.task.note(sectionsWord{refusal})
		} else if trouble := r.stream.Trouble(); trouble != nil {
			r.task.note(trouble)
		}
		m.sender.stop(r.stream)
		return true
	})
}
