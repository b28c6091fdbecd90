package judge

// This file judges whether receipts came, and when.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Deadline is how long a receipt or a letter may take with no outage on its way.
const Deadline = 30 * time.Second

// phase is a part of a run, with the waits of the messages that were posted in it.
type phase struct {
	*Event
	waits         []time.Duration // for the receipts of senders that stayed
	longest       time.Duration   // outside outages
	busy, samples int
}

func (p *phase) load() string {
	if p.samples == 0 {
		return ""
	}
	return fmt.Sprintf("%10d%%", p.busy/p.samples)
}

// delivery returns the first event that showed a message to be delivered, or nil.
func (m *message) delivery() *Event {
	if receipt := m.told[Receipted]; m.sighted == nil || receipt != nil && receipt.At.Before(m.sighted.At) {
		return receipt
	}
	return m.sighted
}

func (v *Verdict) judgeOutcomes() {
	limit := Deadline
	for _, e := range v.of[Ended] {
		limit = min(limit, cmp.Or(e.Wait, limit))
	}
	for _, m := range v.messages {
		posted, promise := cmp.Or(m.told[Posted], &Event{}), m.told[Promised]
		delivery := m.delivery()
		switch {
		case posted.Detail == "":
		case promise != nil:
			v.hold(NeverDropped, delivery != nil, promise, "%v was accepted, and has no receipt", m)
		case posted.Detail != OnlyOnce:
			v.hold(Taken, delivery != nil, posted, "%v was never accepted", m)
		case delivery == nil:
			continue
		}
		v.counts["messages"]++
		if delivery != nil {
			v.counts["delivered"]++
			v.judgeWait(m, posted, delivery, limit)
		}
	}
	for _, p := range v.phases {
		if p.Wait > 0 && len(p.waits) > 0 {
			v.hold(Struck, slices.Max(p.waits) >= p.Wait, p.Event, "the fault in %s held nothing up", p.Detail)
		}
	}
	if len(v.of[Abandoned]) == 0 {
		v.judgeUnread()
	}
}

func (v *Verdict) judgeWait(m *message, posted, delivery *Event, limit time.Duration) {
	since := delivery.Since
	if posted.Detail != "" {
		since = cmp.Or(posted.Since, posted.At)
	}
	if since.IsZero() {
		return // The sender was itself being killed, so the wait was not the network's.
	}
	wait := v.wait(m, since, delivery)
	v.hold(InTime, wait <= limit, delivery, "the receipt of %v took %.1f s outside outages", m, wait.Seconds())
	m.phase.longest = max(m.phase.longest, wait)
	if posted.Detail == "" || posted.Detail == UntilReceipt {
		m.phase.waits = append(m.phase.waits, delivery.At.Sub(since))
	}
}

// wait returns the longest stretch before an event in which no outage was on a message's way.
func (v *Verdict) wait(m *message, since time.Time, e *Event) (longest time.Duration) {
	for _, o := range v.of[Outage] { // in the order in which they began
		if o.Since.Before(e.At) && o.At.After(since) && v.meets(o, m, e.Machine) {
			longest, since = max(longest, o.Since.Sub(since)), o.At
		}
	}
	return max(longest, e.At.Sub(since))
}

// meets reports whether an outage struck a machine, or a section that a message or its receipt may pass.
func (v *Verdict) meets(outage *Event, m *message, machine string) bool {
	if outage.Bytes == nil {
		return outage.Machine == "" || outage.Machine == machine
	}
	list := func(d *spec.Decoder) []spec.Prefix { return spec.Many(d, spec.Unlimited, (*spec.Decoder).Prefix) }
	struck, _ := decode(v, Whole, outage, outage.Bytes, list)
	from, to := spec.AddressOf(m.stream.Sender), m.stream.Recipient
	return slices.ContainsFunc(struck, func(p spec.Prefix) bool { return relays(p, from, to) || relays(p, to, from) })
}

// relays reports whether a section may lie on the way between two addresses. A hop puts right the first wrong bit
// and keeps the later ones. If the next section has more bits than the last, those are the destination's.
func relays(p spec.Prefix, from, to spec.Hash) bool {
	bit := 0
	for _, like := range []spec.Hash{to, from, to} {
		for bit < p.Len && p.Distance(spec.Point(like))<<bit>>63 == 0 {
			bit++
		}
	}
	return bit == p.Len
}
