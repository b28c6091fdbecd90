package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// What is accepted is never dropped, so every limit is applied here, before that.
// A call that must wait is kept and not refused, since a refusal costs about as much as the work.
const (
	// waitingBytes bounds the calls that are not yet accepted. One asker may have half.
	waitingBytes = 24 << 20
)

var (
	errNoStreams = fmt.Errorf("%w: this node's disk has no room for another stream of this sender's", mail.ErrOverloaded)
	errDiskFull  = fmt.Errorf("%w: this node's disk is full", mail.ErrOverloaded)
	errPartly    = fmt.Errorf("%w, but for the first of these messages", mail.ErrMailboxFull)
)

type entrance struct {
	waiting   *quota.Pool[asker]
	line      queue
	window    window
	breaker   breaker
	newcomers []*send // that have joined the queue in this turn
	mayAdmit  bool    // something has changed since the queue was last looked at

	outlook *space.Outlook
}

// asker is a member that forwards calls, or a client's host.
type asker struct {
	via  quorum.PublicKey
	host quota.Host
}

func newEntrance() entrance {
	return entrance{
		waiting: quota.NewPool[asker](waitingBytes, waitingBytes/2, 0),
		window:  window{size: firstWindow}, breaker: newBreaker(), outlook: space.NewOutlook(),
	}
}

// enqueue has a send wait for its turn. Finishing comes before starting, so one whose messages have had theirs does not.
// That they are in the outbox is not enough, since any member can put them there.
func (o *Outbox) enqueue(s *send) {
	e := s.errand
	o.Env.Stop(&s.timer)
	o.newcomers, o.mayAdmit = append(o.newcomers, s), true
	if entry := o.Ledger.Get(mail.Outbox, e.stream); s.last <= entry.Head.Number && max(e.asked, entry.Released.Number) == entry.Head.Number {
		o.move(s, taken)
		o.carry(e, 0)
		return
	}
	o.move(s, queued)
	o.line.push(s, o.destination(e))
}

func (o *Outbox) destination(e *errand) address.Prefix {
	return o.Atlas.Head(e.stream.Recipient).Prefix
}

// blocked reports whether the circuit breaker is open for an errand's destination.
func (o *Outbox) blocked(e *errand, leads bool) bool { return o.blocks(o.destination(e), leads) }

func (o *Outbox) blocks(section address.Prefix, leads bool) bool {
	share := 1.0
	if !leads {
		share /= followerShare
	}
	return o.breaker.blocks(section, o.Atlas.Own().Prefix, share)
}

// displaced returns the send to refuse when an asker has no room for a new one. Mail for
// a dark section may wait for ever, even after its client has gone, and must not keep out the rest.
func (o *Outbox) displaced(s *send) *send {
	if o.blocked(s.errand, true) {
		return s
	}
	for _, p := range slices.Backward(o.line.places) {
		same := func(other *send) bool { return other.state == queued && other.via == s.via && other.host == s.host }
		if i := slices.IndexFunc(p.errand.sends, same); i >= 0 && o.blocks(p.destination, true) {
			return p.errand.sends[i]
		}
	}
	return s
}

// admit takes from the queue what there is room for, and tells the newcomers that are left to wait.
func (o *Outbox) admit() {
	if !o.mayAdmit {
		return
	}
	_, serving := o.Atlas.Serving()
	leads := len(o.line.places) > 0 && o.Leaders.Leads()
	if len(o.line.places) > 0 && !leads && o.Env.Loaded() {
		o.abdicate()
		o.forwardHeld()
	}
	for serving && o.window.open() {
		e := o.line.pop(func(section address.Prefix) bool { return !o.blocks(section, leads) })
		if e == nil {
			break
		}
		before := e.share.inFlight
		o.take(e)
		o.line.charge(e.admitted - min(before, e.admitted))
	}
	if len(o.line.places) > 0 && !o.window.open() {
		o.window.fullAt = o.Env.Now
	}
	for _, s := range o.newcomers {
		switch {
		case s.state == queued && o.blocked(s.errand, leads):
			o.wait(s, peer.Blocked)
		case s.state == queued && serving:
			o.wait(s, peer.Full)
		case o.slow():
			o.wait(s, peer.Slow)
		}
	}
	o.newcomers, o.mayAdmit = nil, false
}

// take puts in an outbox all that waits for it, in order, and has that carried.
func (o *Outbox) take(e *errand) {
	sends := slices.DeleteFunc(slices.Clone(e.sends), func(s *send) bool { return s.state >= taken })
	slices.SortStableFunc(sends, func(a, b *send) int { return cmp.Compare(a.messages[0].Number(), b.messages[0].Number()) })
	before, slack, took := o.Ledger.Get(mail.Outbox, e.stream).Head.Number, time.Duration(0), false
	for _, s := range sends {
		entry := o.Ledger.Get(mail.Outbox, e.stream)
		if s.state >= taken {
			continue
		}
		if s.messages[0].After.Number > entry.Head.Number {
			o.postpone(s)
			continue
		}
		if s.last > entry.Head.Number && o.outlook.Doubts(o.askedAt(s), o.destination(e), &e.stream) {
			o.inquire(s)
			continue
		}
		if err := o.takeOne(s, entry); err != nil {
			took = took || errors.Is(err, errPartly)
			o.refuse(s, err)
			continue
		}
		o.Env.Stop(&s.timer)
		o.move(s, taken)
		took, slack = true, o.budget(e, s)
	}
	if took {
		e.proposed = max(e.proposed, before)
		o.carry(e, slack)
	}
}

func (o *Outbox) takeOne(s *send, entry *stream.Entry) error {
	fresh := freshOf(entry, s.messages)
	if len(fresh) == 0 {
		return o.store(s)
	}
	if err := o.room(s, entry, fresh); err != nil {
		return err
	}
	fit := o.outlook.Fit(o.askedAt(s), fresh)
	if err := o.verify(fresh[:fit]); err != nil {
		return err
	}
	o.outlook.Took(&entry.Stream, delivery.SizeOf(fresh[:fit]))
	if fit == len(fresh) {
		return o.store(s)
	}
	// A run may be longer than its sender's whole share, and would then be refused for ever.
	s.messages = s.messages[:len(s.messages)-len(fresh)+fit]
	return cmp.Or(o.store(s), errPartly)
}

// postpone has a send that has overtaken the one before wait a little for that. It gives up
// well within a timeout, so that the member that has forwarded it does not blame this one.
func (o *Outbox) postpone(s *send) {
	if s.state == early {
		return
	}
	// What follows a receipt has overtaken nothing. A third could hide a message from the leader, and have it blamed for the wait.
	if s.timed {
		o.Repair.Nudge()
		o.refuse(s, mail.ErrGap)
		return
	}
	o.move(s, early)
	half := o.Env.Timeout() / 4
	o.Env.Set(&s.timer, half, func() {
		o.Env.Set(&s.timer, half, func() { o.endPostponement(s) })
		o.seekReceipt(s)
	})
}

func (o *Outbox) endPostponement(s *send) {
	if s.messages[0].After.Number <= o.Ledger.Get(mail.Outbox, s.errand.stream).Head.Number {
		o.enqueue(s) // the gap was filled through another member
		return
	}
	o.Repair.Nudge() // or it may be this node that missed something
	o.refuse(s, mail.ErrGap)
}

// room says why new messages cannot be taken, if they cannot.
func (o *Outbox) room(s *send, entry *stream.Entry, fresh []mail.Message) error {
	// Headers do not count against the window, since a client's reckoning leaves them out.
	size := entry.Bytes - int64(entry.Held()*stream.Size(&mail.Message{}))
	for i := range fresh {
		size += int64(len(fresh[i].Payload))
	}
	switch {
	case o.Space.DiskFull:
		return errDiskFull
	case entry.Held()+len(fresh) > mail.Window || size > mail.WindowBytes:
		return mail.ErrWindowFull
	case o.outlook.Fit(o.askedAt(s), fresh[:1]) == 0:
		return mail.ErrMailboxFull
	case !o.Book.Open(len(o.Atlas.Own().Roster), o.Atlas.Head(entry.Stream.Recipient).Prefix):
		return fmt.Errorf("%w: too many messages await their receipts", mail.ErrOverloaded)
	case entry.Empty() && !o.Space.MayOpen(entry.Stream.Sender):
		return errNoStreams
	}
	return nil
}
