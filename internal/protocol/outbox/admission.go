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
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var (
	errNoStreams = fmt.Errorf("%w: this node's disk has no room for another stream of this sender's", mail.ErrOverloaded)
	errDiskFull  = fmt.Errorf("%w: this node's disk is full", mail.ErrOverloaded)
	errPartly    = errors.New("but for the first of these messages")
)

// admission puts waiting sends in their outboxes. What is accepted is never dropped, so every limit is applied here,
// before that. A call that must wait is kept and not refused, since a refusal costs about as much as the work.
type admission struct {
	view
	limits      *limits
	attempts    *attempts
	calls       *calls
	validator   *validator
	coordinator *coordinator
	receipts    *Receipts

	newcomers  []*send                        // that have joined the queue in this turn
	admittedAt map[quorum.PublicKey]time.Time // when each member last had a send admitted
}

// enqueue has a send wait for its turn. Finishing comes before starting, so one whose messages have had theirs does
// not. That they are in the outbox is not enough, since any member can put them there.
func (ad *admission) enqueue(s *send) {
	d := s.delivery
	ad.Env.Stop(&s.timer)
	ad.newcomers, ad.limits.mayAdmit = append(ad.newcomers, s), true
	entry := ad.Ledger.Get(mail.Outbox, d.stream)
	carried := s.last <= entry.Head.Number && max(d.asked, entry.Released.Number) == entry.Head.Number
	if carried && !slices.ContainsFunc(s.messages, func(m mail.Message) bool { return ad.Ledger.Guesses.SignedAgain(entry, &m) }) {
		ad.calls.move(s, taken)
		ad.coordinator.carry(d, 0)
		return
	}
	ad.calls.move(s, queued)
	ad.limits.queue.push(s, ad.destination(d))
	if s.remote() {
		ad.Env.Set(&s.timer, owedEvery, func() { ad.admitOwed(s) })
	}
}

// drain takes from the queue what there is room for, and tells the newcomers that are left to wait.
func (ad *admission) drain(leads bool) {
	_, serving := ad.Atlas.Serving()
	serving = serving && !ad.Book.Draining
	for serving && ad.limits.window.open() {
		d := ad.limits.queue.pop(func(section address.Prefix) bool { return !ad.limits.blocks(section, leads) })
		if d == nil {
			break
		}
		before := d.share.inFlight
		ad.take(d)
		ad.limits.queue.charge(d.admitted - min(before, d.admitted))
	}
	if len(ad.limits.queue.places) > 0 && !ad.limits.window.open() {
		ad.limits.window.fullAt = ad.Env.Now
	}
	for _, s := range ad.newcomers {
		switch {
		case s.state == queued && ad.limits.blocked(s.delivery, leads):
			ad.calls.wait(s, peer.Blocked)
		case s.state == queued && serving:
			ad.calls.wait(s, peer.Full)
		case ad.slow():
			ad.calls.wait(s, peer.Slow)
		}
	}
	ad.newcomers, ad.limits.mayAdmit = nil, ad.Book.Draining
}

// take puts in an outbox all that waits for it, in order, and has that carried.
func (ad *admission) take(d *pendingDelivery) {
	sends := slices.DeleteFunc(slices.Clone(d.sends), func(s *send) bool { return s.state >= taken })
	slices.SortStableFunc(sends, func(a, b *send) int { return cmp.Compare(a.messages[0].Number(), b.messages[0].Number()) })
	before, slack, took := ad.Ledger.Get(mail.Outbox, d.stream).Head.Number, time.Duration(0), false
	for _, s := range sends {
		entry := ad.Ledger.Get(mail.Outbox, d.stream)
		if s.state >= taken {
			continue
		}
		if s.messages[0].After.Number > entry.Head.Number {
			ad.postpone(s)
			continue
		}
		if s.last > entry.Head.Number && ad.limits.outlook.Doubts(ad.askedAt(s), ad.destination(d), &d.stream) {
			ad.inquire(s)
			continue
		}
		if err := ad.takeOne(s, entry); err != nil {
			took = took || errors.Is(err, errPartly)
			ad.calls.refuse(s, err)
			continue
		}
		ad.Env.Stop(&s.timer)
		ad.calls.move(s, taken)
		ad.admittedAt[s.via] = ad.Env.Now
		took, slack = true, ad.coordinator.budget(d, s)
	}
	if took {
		d.proposed = max(d.proposed, before)
		ad.coordinator.carry(d, slack)
	}
}

func (ad *admission) takeOne(s *send, entry *stream.Entry) error {
	fresh := freshOf(entry, s.messages)
	if len(fresh) == 0 {
		return ad.calls.store(s)
	}
	if err := ad.validator.room(s, entry, fresh); err != nil {
		return err
	}
	fit := ad.limits.outlook.Fit(ad.askedAt(s), fresh)
	if err := ad.validator.verify(fresh[:fit]); err != nil {
		return err
	}
	ad.limits.outlook.Took(&entry.Stream, delivery.SizeOf(fresh[:fit]))
	if fit == len(fresh) {
		return ad.calls.store(s)
	}
	// A run may be longer than its sender's whole share, and would then be refused for ever.
	s.messages = s.messages[:len(s.messages)-len(fresh)+fit]
	return cmp.Or(ad.calls.store(s), fmt.Errorf("%w, %w", ad.limits.outlook.Refusal(&entry.Stream), errPartly))
}

// postpone has a send that has overtaken the one before wait a little for that. It gives up
// well within a timeout, so that the member that has forwarded it does not blame this one.
func (ad *admission) postpone(s *send) {
	if s.state == early {
		return
	}
	// What follows a receipt has overtaken nothing. A third could hide a message from the leader, and have it blamed
	// for the wait.
	if s.timed {
		ad.Repair.Nudge()
		ad.calls.refuse(s, mail.ErrGap)
		return
	}
	ad.calls.move(s, early)
	half := ad.Env.Timeout() / 4
	ad.Env.Set(&s.timer, half, func() {
		ad.Env.Set(&s.timer, half, func() { ad.endPostponement(s) })
		ad.receipts.seek(s)
	})
}

func (ad *admission) endPostponement(s *send) {
	if s.messages[0].After.Number <= ad.Ledger.Get(mail.Outbox, s.delivery.stream).Head.Number {
		ad.enqueue(s) // the gap was filled through another member
		return
	}
	ad.Repair.Nudge() // or it may be this node that missed something
	ad.calls.refuse(s, mail.ErrGap)
}
