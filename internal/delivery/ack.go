package delivery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Anyone can sign acknowledgements for streams that never existed. So a member passes on only
// those for mail that it holds, and checks no other signature but the first of a call. That is a rule
// of the entrance alone: a sync must still take one that is past the head, since it excuses missing bodies.

const (
	// maxAcks bounds one call, and the early acknowledgements of all the members together.
	maxAcks = 4096
	// ackBytes is about the size of one, in a request or in memory.
	ackBytes = 256
)

var errNotHeld = fmt.Errorf("%w: it does not hold the mail that is acknowledged", mail.ErrGap)

// Acknowledge lets the section drop mail. The other members hear with the next traffic.
func (d *Desk) Acknowledge(id call.ID, request call.Acknowledge) {
	host := d.Env.Cause.Host
	err := d.checkAcks(request.Acks)
	if err == nil {
		err = d.takeAcks(host, request.Acks)
	}
	// The client may have read from a member that had the mail sooner.
	again := func() { d.finish(id, d.takeAcks(host, request.Acks)) }
	if !errors.Is(err, errNotHeld) || d.delay(len(request.Acks)*ackBytes, again, func() { d.finish(id, err) }) == nil {
		d.finish(id, err)
	}
}

func (d *Desk) finish(id call.ID, err error) {
	if err != nil {
		d.Env.Refuse(id, err)
	} else {
		d.Env.Reply(id, call.Done{}, true)
	}
}

// checkAcks makes sure that a call comes from the one recipient that it speaks for.
func (d *Desk) checkAcks(acks []mail.Ack) error {
	if len(acks) == 0 || len(acks) > maxAcks {
		return fmt.Errorf("%w: want from 1 to %d acknowledgements", wire.ErrMalformed, maxAcks)
	}
	if slices.ContainsFunc(acks, func(ack mail.Ack) bool { return ack.Stream.Recipient != acks[0].Stream.Recipient }) {
		return fmt.Errorf("%w: the acknowledgements are for several recipients", wire.ErrMalformed)
	}
	d.Env.Charge(d.Env.Cause.Host, quota.Signature)
	return acks[0].CheckDevice(d.Env.Net)
}

// takeAcks takes those that are for mail held here, and returns errNotHeld if there are others.
func (d *Desk) takeAcks(host quota.Host, acks []mail.Ack) (err error) {
	if err := d.reads(acks[0].Stream.Recipient); err != nil {
		return err
	}
	d.Env.Charge(host, quota.Lookup*time.Duration(len(acks)))
	for i := range acks {
		ack := &acks[i]
		e := d.Ledger.Get(mail.Inbox, ack.Stream)
		switch {
		case known(e, ack):
		case !d.Ledger.Holds(e, ack.Position):
			err = errNotHeld
		case !d.Ledger.Acknowledge(ack):
			return mail.ErrSignature
		default:
			d.Env.Mention(d.Atlas.Own().Members, releaseOf(ack))
			if all := d.Ledger.Get(mail.Inbox, ack.Stream).Ack; !ack.Complete() && all != nil && (e.Ack == nil || !all.Equal(e.Ack)) {
				d.Env.Mention(d.Atlas.Own().Members, releaseOf(all)) // the others may lack a part of it
			}
			d.Env.Charge(host, -usefulCall-quota.Bytes(ackBytes))
		}
	}
	return err
}

func releaseOf(ack *mail.Ack) *peer.Release {
	return &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: stream.Evidence{Ack: ack}}}
}

// known reports whether an inbox has had an acknowledgement that goes as far.
func known(e *stream.Entry, ack *mail.Ack) bool {
	if ack.Complete() {
		return ack.Position.Number <= e.Released.Number
	}
	_, number := e.Acknowledged(ack.Device)
	return ack.Position.Number <= number
}

// acknowledged takes an acknowledgement that another member has passed on. A coordinator may still be
// holding that mail back from this node, so an early one gets a second try. After that it is left to repair.
func (d *Desk) acknowledged(from quorum.PublicKey, m *peer.Release) {
	if m.Ack == nil || m.Ack.Stream != m.Stream || !d.Trust.Kin(from, d.Atlas.Own().Prefix) {
		return
	}
	ack := new(*m.Ack) // apart from its frame
	if d.tryAck(ack) {
		return
	}
	timer := new(env.Timer)
	hold := &quota.Hold{Evicted: func() { d.Env.Stop(timer) }}
	if !d.earlyAcks.Take(from, hold, 1) {
		d.Env.Cause.Wasted += quota.Signature
		return
	}
	d.Env.Set(timer, 2*earlyFor, func() {
		d.earlyAcks.Release(hold)
		if d.Atlas.Own().Prefix.Contains(ack.Stream.Recipient) {
			d.tryAck(ack)
		}
	})
}

// tryAck acts on a member's acknowledgement, unless the inbox has not come so far.
func (d *Desk) tryAck(ack *mail.Ack) (settled bool) {
	e := d.Ledger.Get(mail.Inbox, ack.Stream)
	switch {
	case ack.Position.Number > e.Head.Number:
		return false
	case known(e, ack), e.Voided(ack): // it may have been on its way since before the count changed
	case !d.Ledger.Holds(e, ack.Position) || !d.Ledger.Acknowledge(ack):
		d.Env.Reject("acknowledgement", mail.ErrSignature)
	}
	return true
}
