package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The coordinator offers what is overdue to one member after another, and so finds an honest one within eleven.
//
// A receipt that is late looks like one that is lost, so offers come out of a budget. Its probes find out which it
// is, and each offer that brings a receipt where the first attempt has not pays for more.

// An offer that was needed gives back what its delivery has spent, and leave for offerGain more.
const offerGain = 3

// retransmits is a coordinator's work for the deliveries that are overdue.
type retransmits struct {
	deliveries         []*pendingDelivery // some may no longer be overdue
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
func (d *pendingDelivery) expecting() bool { return d.timer.Running() || d.state == overdue }

// expectReceipt makes a delivery overdue, unless all that is certified has its receipt within a timeout.
func (c *coordinator) expectReceipt(d *pendingDelivery) {
	c.noteOwed(d)
	c.Env.Set(&d.timer, c.firstTimeout(), func() { c.timedOut(d) })
}

// timedOut makes a delivery overdue, once it no longer seems to be queued at its destination.
func (c *coordinator) timedOut(d *pendingDelivery) {
	if c.lanes.queued(d) {
		c.Env.Set(&d.timer, reordering, func() { c.timedOut(d) })
	} else {
		c.fallOverdue(d)
	}
}

func (c *coordinator) noteOwed(d *pendingDelivery) {
	if a := d.certificate; a != nil && a.Position.Number > c.Ledger.Get(mail.Outbox, d.stream).Released.Number {
		d.owed = a.Position.Number
	}
}

func (c *coordinator) fallOverdue(d *pendingDelivery) {
	r := &c.retransmits
	c.Env.Stop(&d.timer)
	c.pending.become(d, overdue)
	if a := c.bestCertificate(d); a != nil {
		c.publish(d, a)
	}
	if !d.listed {
		d.listed, r.deliveries = true, append(r.deliveries, d)
	}
	c.Env.Set(&r.timer, 0, c.retransmit)
}

// answered follows a receipt for an attempt. If an offer was needed, so is one for all else that is overdue there.
// Those go to one member together, and share its round.
func (c *coordinator) answered(destination address.Prefix, earned int) {
	r := &c.retransmits
	delete(r.offered, destination)
	if earned == 0 {
		return
	}
	alike := 0
	for _, d := range r.deliveries {
		if d.state == overdue && d.share.section == destination && c.Env.Now.Sub(d.retried) >= c.Env.Timeout() {
			alike++
		}
	}
	c.offers().Earn(c.Env.Now, max(earned, alike))
	c.Env.Set(&r.timer, 0, c.retransmit)
}

// answeredAnother follows another member's receipt. That member's probe may have got through first.
func (c *coordinator) answeredAnother(destination address.Prefix) {
	if _, silent := c.retransmits.offered[destination]; silent {
		c.answered(destination, 1)
	}
}

// retransmit makes the offers that the budget allows. It takes the destinations in turn, and gives a silent one at
// most two thirds of a leader's probes, so mail for a dead section does not bury the rest.
func (c *coordinator) retransmit() {
	r, now, timeout := &c.retransmits, c.Env.Now, c.Env.Timeout()
	silence := max(timeout, c.offers().Interval(now)*3/2)
	if !c.Leaders.Leads() {
		silence = timeout
	}
	r.deliveries = slices.DeleteFunc(r.deliveries, func(d *pendingDelivery) bool {
		d.listed = d.state == overdue
		return !d.listed
	})
	if len(r.deliveries) == 0 {
		clear(r.offered)
		return
	}
	c.Env.Set(&r.timer, timeout/2, c.retransmit)
	for _, d := range r.deliveries {
		c.keepCertificate(d)
	}
	c.probe()
	if !c.offers().Allows(now) {
		return
	}
	due := slices.DeleteFunc(slices.Clone(r.deliveries), func(d *pendingDelivery) bool {
		return now.Sub(d.retried) < timeout || now.Sub(r.offered[d.share.section]) < silence
	})
	slices.SortStableFunc(due, func(a, b *pendingDelivery) int {
		return cmp.Or(r.offered[a.share.section].Compare(r.offered[b.share.section]), a.retried.Compare(b.retried))
	})
	interleave(due, func(d *pendingDelivery) address.Prefix { return d.share.section })
	silent := maps.Clone(r.offered)
	for _, d := range due {
		destination := d.share.section
		if since, ok := silent[destination]; ok && r.offered[destination].After(since) {
			continue
		}
		c.pending.weigh(d, c.Ledger.Get(mail.Outbox, d.stream))
		if c.pending.retire(d) {
			continue
		}
		if !c.offers().Take(now, 1) {
			return
		}
		c.pending.become(d, overdue) // its weight or its destination may have changed
		c.noteOwed(d)
		d.retried, r.offered[destination] = now, now
		c.Env.Counters.Retries++
		c.offer(d, c.lanes.helperFor(d))
	}
}

// AskExcuse takes a member's nonce. Its accepted mail may have another coordinator, so the leader probes for that too.
func (o *Outbox) AskExcuse(from quorum.PublicKey, m *peer.AskExcuse) {
	o.Prober.AskExcuse(from, m)
	if o.IsPeer(from) {
		o.coordinator.probe()
	}
}

// probe has a leader look for the cuts that hold up its section's mail.
func (c *coordinator) probe() {
	if !c.Leaders.Leads() || !c.dispatcher.prober.Due() {
		return
	}
	var recipients []address.Address
	for _, d := range c.pending.inOrder(func(d *pendingDelivery) bool { return d.state == overdue || d.kept && d.held > 0 }) {
		recipients = append(recipients, d.stream.Recipient)
	}
	c.dispatcher.prober.Probe(recipients, c.reopened)
}

// reopened offers all that is overdue behind a cut that has ended. It needs no leave, since none of it is merely late.
func (c *coordinator) reopened(behind func(address.Address) bool) {
	for _, d := range slices.Clone(c.retransmits.deliveries) {
		if d.state == overdue && behind(d.stream.Recipient) {
			c.noteOwed(d)
			d.retried, c.retransmits.offered[d.share.section] = c.Env.Now, c.Env.Now
			c.Env.Counters.Retries++
			c.offerBy(d, c.dispatcher.dispatchByRelays)
		}
	}
}

// offers returns the budget for offers of the mail that this node owns. Only one member at a time has the large one.
func (c *coordinator) offers() *load.Budget {
	if c.Leaders.Leads() {
		return &c.retransmits.leading
	}
	return &c.retransmits.following
}
