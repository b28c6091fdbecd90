package delivery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// What is accepted is never dropped, so every limit is applied here, before that.
// A call that must wait is kept and not refused, since a refusal costs about as much as the work.
const (
	// waitingBytes bounds the calls that are not yet accepted. One asker may have half.
	waitingBytes = 24 << 20
	// A full mailbox is asked again this often, for as long as someone wants to write to it.
	fullRefresh = 2 * time.Second
	maxFull     = 1 << 14
)

var errCrowded = fmt.Errorf("%w: too many calls are waiting", mail.ErrOverloaded)

type entrance struct {
	diskBytes int64

	waiting   *quota.Pool[asker]
	line      queue
	window    window
	breaker   breaker
	newcomers []*send // that have joined the queue in this turn
	mayAdmit  bool    // something has changed since the queue was last looked at

	full map[address.Address]*fullMailbox
}

// asker is a member that forwards calls, or a client's host.
type asker struct {
	via  quorum.PublicKey
	host quota.Host
}

type fullMailbox struct {
	stream mail.Stream // whose receipt said so
	asked  time.Time
}

func newEntrance(diskBytes int64) entrance {
	return entrance{
		diskBytes: diskBytes, waiting: quota.NewPool[asker](waitingBytes, waitingBytes/2, 0),
		window: window{size: firstWindow}, breaker: newBreaker(), full: map[address.Address]*fullMailbox{},
	}
}

// enqueue has a send wait for its turn. Finishing comes before starting, so one whose messages have had theirs does not.
// That they are in the outbox is not enough, since any member can put them there.
func (d *Desk) enqueue(s *send) {
	e := s.errand
	d.Env.Stop(&s.timer)
	d.newcomers, d.mayAdmit = append(d.newcomers, s), true
	if entry := d.Ledger.Get(mail.Outbox, e.stream); s.last <= entry.Head.Number && max(e.asked, entry.Released.Number) == entry.Head.Number {
		s.state = taken
		d.carry(e, 0)
		return
	}
	if s.state = queued; !e.queued {
		d.line.push(s, d.destination(e))
	}
}

func (d *Desk) destination(e *errand) address.Prefix { return d.Atlas.Head(e.stream.Recipient).Prefix }

// blocked reports whether the circuit breaker is open for an errand's destination.
func (d *Desk) blocked(e *errand, leads bool) bool { return d.blocks(d.destination(e), leads) }

func (d *Desk) blocks(section address.Prefix, leads bool) bool {
	share := 1.0
	if !leads {
		share /= followerShare
	}
	return d.breaker.blocks(section, d.Atlas.Own().Prefix, share)
}

// displaced returns the send to refuse when an asker has no room for a new one. Mail for
// a dark section may wait for ever, even after its client has gone, and must not keep out the rest.
func (d *Desk) displaced(s *send) *send {
	if d.blocked(s.errand, true) {
		return s
	}
	for _, p := range slices.Backward(d.line.places) {
		same := func(other *send) bool { return other.state == queued && other.via == s.via && other.host == s.host }
		if i := slices.IndexFunc(p.errand.sends, same); i >= 0 && d.blocks(p.destination, true) {
			return p.errand.sends[i]
		}
	}
	return s
}

// admit takes from the queue what there is room for, and tells the newcomers that are left to wait.
func (d *Desk) admit() {
	if !d.mayAdmit {
		return
	}
	_, serving := d.Atlas.Serving()
	leads := len(d.line.places) > 0 && d.Leaders.Leads()
	for serving && d.window.open() {
		e := d.line.pop(func(section address.Prefix) bool { return !d.blocks(section, leads) })
		if e == nil {
			break
		}
		before := e.share.inFlight
		d.take(e)
		d.line.charge(e.admitted - min(before, e.admitted))
	}
	if len(d.line.places) > 0 && !d.window.open() {
		d.window.fullAt = d.Env.Now
	}
	for _, s := range d.newcomers {
		switch {
		case s.state == queued && d.blocked(s.errand, leads):
			d.wait(s, peer.Blocked)
		case s.state == queued && serving:
			d.wait(s, peer.Full)
		case d.slow():
			d.wait(s, peer.Slow)
		}
	}
	d.newcomers, d.mayAdmit = nil, false
}

// take puts in an outbox all that waits for it, in order, and has that carried.
func (d *Desk) take(e *errand) {
	sends := slices.DeleteFunc(slices.Clone(e.sends), func(s *send) bool { return s.state >= taken })
	slices.SortStableFunc(sends, func(a, b *send) int { return cmp.Compare(a.messages[0].Number(), b.messages[0].Number()) })
	before, slack, took := d.Ledger.Get(mail.Outbox, e.stream).Head.Number, time.Duration(0), false
	for _, s := range sends {
		entry := d.Ledger.Get(mail.Outbox, e.stream)
		if s.state >= taken {
			continue
		}
		if s.messages[0].After.Number > entry.Head.Number {
			d.postpone(s)
			continue
		}
		if err := d.takeOne(s, entry); err != nil {
			d.refuse(s, err)
			continue
		}
		d.Env.Stop(&s.timer)
		s.state, took, slack = taken, true, d.budget(e, s)
	}
	if took {
		e.proposed = max(e.proposed, before)
		d.carry(e, slack)
	}
}

func (d *Desk) takeOne(s *send, entry *stream.Entry) error {
	fresh := freshOf(entry, s.messages)
	if len(fresh) == 0 {
		return d.store(s)
	}
	if err := d.room(entry, fresh); err != nil {
		return err
	}
	if err := d.verify(fresh); err != nil {
		return err
	}
	return d.store(s)
}

// postpone has a send that has overtaken the one before wait a little for that. It gives up
// well within a timeout, so that the member that has forwarded it does not blame this one.
func (d *Desk) postpone(s *send) {
	if s.state == early {
		return
	}
	s.state = early
	d.Env.Set(&s.timer, d.Env.Timeout()/2, func() {
		if s.messages[0].After.Number <= d.Ledger.Get(mail.Outbox, s.errand.stream).Head.Number {
			d.enqueue(s) // the gap was filled through another member
			return
		}
		d.Repair.Nudge() // or it may be this node that missed something
		d.refuse(s, mail.ErrGap)
	})
}

// room says why new messages cannot be taken, if they cannot.
func (d *Desk) room(entry *stream.Entry, fresh []mail.Message) error {
	// Headers do not count against the window, since a client's reckoning leaves them out.
	size := entry.Bytes - int64(entry.Held()*stream.Size(&mail.Message{}))
	for i := range fresh {
		size += int64(len(fresh[i].Payload))
	}
	switch {
	case entry.Held()+len(fresh) > mail.Window || size > mail.WindowBytes:
		return mail.ErrWindowFull
	case d.mailboxFull(entry.Stream.Recipient):
		return mail.ErrMailboxFull
	case !d.Book.Open(len(d.Atlas.Own().Roster)):
		return fmt.Errorf("%w: too many messages await their receipts", mail.ErrOverloaded)
	case d.Ledger.Bytes() >= d.diskBytes:
		return fmt.Errorf("%w: this node's disk allowance is used up", mail.ErrOverloaded)
	}
	return nil
}

// mailboxFull goes by the last receipt seen, and has it reissued now and then to see if that still holds.
func (d *Desk) mailboxFull(recipient address.Address) bool {
	m, full := d.full[recipient]
	if !full || d.Env.Now.Sub(m.asked) < fullRefresh {
		return full
	}
	entry := d.Ledger.Get(mail.Outbox, m.stream)
	if entry.Head.Number == 0 || entry.Forked || d.serves(m.stream.Owner(mail.Outbox)) != nil {
		delete(d.full, recipient)
		return false
	}
	m.asked = d.Env.Now
	d.carry(d.errand(entry.Slot(), entry.Stream), 0)
	return true
}

func (d *Desk) noteFullness(receipt *mail.Attestation) {
	if recipient := receipt.Stream.Recipient; !receipt.Full {
		delete(d.full, recipient)
	} else if len(d.full) < maxFull {
		d.full[recipient] = &fullMailbox{stream: receipt.Stream, asked: d.Env.Now}
	}
}
