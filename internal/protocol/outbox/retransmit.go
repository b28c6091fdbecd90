package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/mail"
)

// The coordinator offers what is overdue to one member after another, and so finds an honest one within eleven.
//
// A receipt that is late looks like one that is lost, so offers come out of a budget. Its probes find out which it
// is, and each offer that brings a receipt where the first attempt has not pays for more.

// An offer that was needed gives back what its errand has spent, and leave for offerGain more.
const offerGain = 3

// retransmits is a coordinator's work for the errands that are overdue.
type retransmits struct {
	errands            []*errand // some may no longer be overdue
	leading, following load.Budget
	// offered says when each destination was last made an offer, unless it has given a receipt since.
	offered map[address.Prefix]time.Time
	timer   env.Timer
}

func newRetransmits(g *load.Gauge) retransmits {
	return retransmits{
		leading: g.Budget(load.LeadersOffers), following: g.Budget(load.MembersOffers),
		offered: map[address.Prefix]time.Time{},
	}
}

// expecting reports whether the coordinator awaits the receipt for a certificate.
func (e *errand) expecting() bool { return e.timer.Running() || e.state == overdue }

// While CPU is scarce, a first attempt has graceTrips round trips longer, up to longestGrace.
const graceTrips, longestGrace = 16, 2 * time.Second

// firstTimeout is how long a first attempt has before anybody does its work again. While CPU is scarce, batches take
// most of a timeout, and work that is done twice costs most. The 30 s for accepted mail do not depend on it.
func (o *Outbox) firstTimeout() time.Duration {
	_, toMost := o.Leaders.Reach()
	return o.Env.Timeout() + o.Env.Gauge.Thrift(o.Env.Now, min(graceTrips*toMost, longestGrace))
}

// expectReceipt makes an errand overdue, unless all that is certified has its receipt within a timeout.
func (o *Outbox) expectReceipt(e *errand) {
	o.noteOwed(e)
	o.Env.Set(&e.timer, o.firstTimeout(), func() { o.timedOut(e) })
}

// timedOut makes an errand overdue, once it no longer seems to be queued at its destination.
func (o *Outbox) timedOut(e *errand) {
	if o.queued(e) {
		o.Env.Set(&e.timer, reordering, func() { o.timedOut(e) })
	} else {
		o.fallOverdue(e)
	}
}

func (o *Outbox) noteOwed(e *errand) {
	if a := e.certificate; a != nil && a.Position.Number > o.Ledger.Get(mail.Outbox, e.stream).Released.Number {
		e.owed = a.Position.Number
	}
}

func (o *Outbox) fallOverdue(e *errand) {
	r := &o.retransmits
	o.Env.Stop(&e.timer)
	o.become(e, overdue)
	if a := o.bestCertificate(e); a != nil {
		o.publish(e, a)
	}
	if !e.listed {
		e.listed, r.errands = true, append(r.errands, e)
	}
	o.Env.Set(&r.timer, 0, o.retransmit)
}

// answered follows a receipt for a parcel. If an offer was needed, so is one for all else that is overdue there.
// Those go to one member together, and share its round.
func (o *Outbox) answered(destination address.Prefix, earned int) {
	r := &o.retransmits
	delete(r.offered, destination)
	if earned == 0 {
		return
	}
	alike := 0
	for _, e := range r.errands {
		if e.state == overdue && e.share.section == destination && o.Env.Now.Sub(e.retried) >= o.Env.Timeout() {
			alike++
		}
	}
	o.offers().Earn(o.Env.Now, max(earned, alike))
	o.Env.Set(&r.timer, 0, o.retransmit)
}

// retransmit makes the offers that the budget allows. It takes the destinations in turn, and gives a silent one at
// most two thirds of a leader's probes, so mail for a dead section does not bury the rest.
func (o *Outbox) retransmit() {
	r, now, timeout := &o.retransmits, o.Env.Now, o.Env.Timeout()
	silence := max(timeout, o.offers().Interval(now)*3/2)
	if !o.Leaders.Leads() {
		silence = timeout
	}
	r.errands = slices.DeleteFunc(r.errands, func(e *errand) bool {
		e.listed = e.state == overdue
		return !e.listed
	})
	if len(r.errands) == 0 {
		clear(r.offered)
		return
	}
	o.Env.Set(&r.timer, timeout/2, o.retransmit)
	for _, e := range r.errands {
		o.keepCertificate(e)
	}
	if !o.offers().Allows(now) {
		return
	}
	due := slices.DeleteFunc(slices.Clone(r.errands), func(e *errand) bool {
		return now.Sub(e.retried) < timeout || now.Sub(r.offered[e.share.section]) < silence
	})
	slices.SortStableFunc(due, func(a, b *errand) int {
		return cmp.Or(r.offered[a.share.section].Compare(r.offered[b.share.section]), a.retried.Compare(b.retried))
	})
	interleave(due, func(e *errand) address.Prefix { return e.share.section })
	silent := maps.Clone(r.offered)
	for _, e := range due {
		destination := e.share.section
		if since, ok := silent[destination]; ok && r.offered[destination].After(since) {
			continue
		}
		o.weigh(e, o.Ledger.Get(mail.Outbox, e.stream))
		if o.retire(e) {
			continue
		}
		if !o.offers().Take(now, 1) {
			return
		}
		o.become(e, overdue) // its weight or its destination may have changed
		o.noteOwed(e)
		e.retried, r.offered[destination] = now, now
		o.Env.Counters.Retries++
		o.offer(e, o.helperFor(e))
	}
}

// offers returns the budget for offers of the mail that this node owns. Only one member at a time has the large one.
func (o *Outbox) offers() *load.Budget {
	if o.Leaders.Leads() {
		return &o.retransmits.leading
	}
	return &o.retransmits.following
}
