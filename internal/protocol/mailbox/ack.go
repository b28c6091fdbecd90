package mailbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Anyone can sign acknowledgements for streams that never existed. So a member passes on only
// those for mail that it holds, and checks no other signature but the first of a call. That is a rule
// of admission alone: a sync must still take one that is past the head, since it excuses missing bodies.

const (
	// maxAcks bounds one call, and the early acknowledgements of all the members together.
	maxAcks = 4096
)

var errNotHeld = fmt.Errorf("%w: it does not hold the mail that is acknowledged", mail.ErrGap)

// Acknowledge lets the section drop mail. The other members hear with the next traffic.
func (mb *Mailbox) Acknowledge(id call.ID, request call.Acknowledge) {
	host := mb.Env.Cause.Host
	err := mb.checkAcks(request.Acks)
	if err == nil {
		err = mb.TakeAcks(host, request.Acks)
	}
	// The client may have read from a member that had the mail sooner.
	conclude := func(err error) {
		if err != nil && !errors.Is(err, errNotHeld) {
			mb.finish(id, err)
			return
		}
		mb.dropper.pursue(host, request.Acks, func(failure error) { mb.finish(id, cmp.Or(failure, err)) })
	}
	again := func() { conclude(mb.TakeAcks(host, request.Acks)) }
	if !errors.Is(err, errNotHeld) || mb.delay(len(request.Acks)*call.AckBytes, again, func() { mb.finish(id, err) }) == nil {
		conclude(err)
	}
}

func (mb *Mailbox) finish(id call.ID, err error) {
	if err != nil {
		mb.Env.Refuse(id, err)
	} else {
		mb.Env.Reply(id, call.Done{}, true)
	}
}

// checkAcks makes sure that a call comes from the one recipient that it speaks for.
func (mb *Mailbox) checkAcks(acks []mail.Ack) error {
	if len(acks) == 0 || len(acks) > maxAcks {
		return fmt.Errorf("%w: want from 1 to %d acknowledgements", wire.ErrMalformed, maxAcks)
	}
	if slices.ContainsFunc(acks, func(ack mail.Ack) bool { return ack.Stream.Recipient != acks[0].Stream.Recipient }) {
		return fmt.Errorf("%w: the acknowledgements are for several recipients", wire.ErrMalformed)
	}
	mb.Env.Charge(mb.Env.Cause.Host, quota.Signature)
	return acks[0].CheckDevice(mb.Env.Net)
}

// TakeAcks takes the acknowledgements that are for mail held here, and returns errNotHeld if there are others.
func (mb *Mailbox) TakeAcks(host quota.Host, acks []mail.Ack) (err error) {
	if err := mb.reads(acks[0].Stream.Recipient); err != nil {
		return err
	}
	mb.Env.Charge(host, quota.Lookup*time.Duration(len(acks)))
	for i := range acks {
		ack := &acks[i]
		e := mb.Ledger.Get(mail.Inbox, ack.Stream)
		switch {
		case mb.Space.Removed(ack.Grant):
			return mail.ErrRemoved
		case known(e, ack):
		case mb.CheckDevice(ack.Stream.Recipient, ack.Device) != nil:
			return mail.ErrDevices
		case !mb.Ledger.Holds(e, ack.Position):
			err = errNotHeld
		case !(keyed{mb}).take(ack):
			return mail.ErrSignature
		case ack.Discards():
		default:
			mb.Env.Mention(mb.Atlas.Own().Members, releaseOf(ack))
			if all := mb.Ledger.Get(mail.Inbox, ack.Stream).Ack; !ack.Complete() && all != nil && (e.Ack == nil || !all.Equal(e.Ack)) {
				mb.Env.Mention(mb.Atlas.Own().Members, releaseOf(all)) // the others may lack a part of it
			}
			mb.Env.Charge(host, -delivery.UsefulCall-quota.Bytes(call.AckBytes))
		}
		mb.Space.MoveCursors(ack.Stream) // even a known part may have come before its list
	}
	return err
}

// CheckDevice refuses a client's device that goes by another list than this member holds.
func (mb *Mailbox) CheckDevice(recipient address.Address, device mail.Device) error {
	err := mb.Space.CheckDevice(recipient, device)
	if err != nil {
		mb.Repair.Nudge() // it may be this member's list that is old
	}
	return err
}

func releaseOf(ack *mail.Ack) *peer.Release {
	return &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: stream.Evidence{Ack: ack}}}
}

// known reports whether an inbox has had an acknowledgement that goes as far.
func known(e *stream.Entry, ack *mail.Ack) bool {
	if ack.Passes() {
		return ack.Position.Number <= e.Passed(mail.PlaceOf(ack.Recipient))
	}
	if ack.Complete() {
		return ack.Position.Number <= e.Released.Number
	}
	_, number := e.Acknowledged(ack.Device)
	return ack.Position.Number <= number
}

// Acknowledged takes an acknowledgement that another member has passed on. A coordinator may still be
// holding that mail back from this node, so an early one gets a second try. After that the node is behind, and
// would serve the mail before the acknowledgement until it has caught up.
func (mb *Mailbox) Acknowledged(from quorum.PublicKey, m *peer.Release) {
	if m.Ack == nil || m.Ack.Stream != m.Stream || !mb.Trust.Kin(from, mb.Atlas.Own().Prefix) {
		return
	}
	ack := new(*m.Ack) // apart from its frame
	certificate := m.Certificate
	if mb.tryAck(ack, certificate) {
		return
	}
	timer := new(env.Timer)
	hold := &quota.Hold{Evicted: func() { mb.Env.Stop(timer) }}
	if !mb.earlyAcks.Take(from, hold, 1) {
		mb.Env.Cause.Wasted += quota.Signature
		return
	}
	mb.Env.Set(timer, 2*earlyFor, func() {
		mb.earlyAcks.Release(hold)
		if mb.Atlas.Own().Prefix.Contains(ack.Stream.Recipient) && !mb.tryAck(ack, certificate) {
			mb.Repair.Nudge()
		}
	})
}

// tryAck acts on a member's acknowledgement, unless the inbox has not come so far.
func (mb *Mailbox) tryAck(ack *mail.Ack, certificate *mail.Attestation) (settled bool) {
	e := mb.Ledger.Get(mail.Inbox, ack.Stream)
	switch {
	case ack.Position.Number > e.Head.Number:
		return false
	case known(e, ack), mb.Space.Removed(ack.Grant):
	case ack.Dropped:
		evidence := stream.Evidence{Ack: ack, Certificate: certificate}
		mb.dropper.take(stream.Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: evidence})
	case ack.Grant.IsZero() && mb.Space.CheckDevice(ack.Stream.Recipient, ack.Device) != nil: // it may be from before the list changed
	case !mb.Ledger.Holds(e, ack.Position) || !(keyed{mb}).take(ack):
		mb.Env.Reject("acknowledgement", mail.ErrSignature)
	default:
		mb.Space.MoveCursors(ack.Stream)
	}
	return true
}

// RepeatAcks tells some members the acknowledgements that a reader asks about, and returns their number. That is sooner than repair.
func (mb *Mailbox) RepeatAcks(q *call.Question, to []chain.Node) (count int) {
	if q.Box != mail.Inbox || len(q.Acks) > 0 {
		return 0
	}
	for _, s := range q.Streams {
		e := mb.Ledger.Get(mail.Inbox, s)
		if ack, _ := (keyed{mb}).acknowledged(&reader{device: q.Device, grant: q.Grant}, e); ack != nil {
			release := releaseOf(ack)
			if ack.Dropped {
				release.Certificate = e.Certificate
			}
			mb.Env.Mention(to, release)
			mb.Env.Hurry()
			count++
		}
	}
	return count
}
