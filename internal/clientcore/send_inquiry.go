package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/timer"
	"github.com/lanternet/lanternet/mail"
)

// When a member is late, the client cannot tell whether it is ignoring the call
// or the section is slow. To send again would be right in the first case, and
// make the second worse. So it asks other members, which costs them no round.

const (
	// doubtsAsked members are all silent one time in a hundred, at worst. More would
	// be strangers, and handshakes are the last thing that a slow section needs.
	doubtsAsked = 4
	// A stream that never resends asks so many members for an overdue receipt, so often.
	receiptsAsked = 2
	inquireEvery  = 3 * time.Second
)

// inquire starts whatever inquiry is due about a route, and returns when the next is.
func (k *courier) inquire(r *route, now time.Time) time.Time {
	due := now.Add(nothingDue)
	if f, upload := r.unaccepted(); f != nil && !f.doubted {
		at := f.at.Add(k.m.section.accepting.overdue() + upload + r.slack)
		if now.Before(at) {
			due = at
		} else {
			k.doubt(r, f)
		}
	}
	if f := r.offers[0]; k.identity.Resend < 0 && f.last <= r.accepted {
		if now.Sub(timer.Later(f.at, r.inquired)) >= inquireEvery {
			r.inquired = now
			k.askForReceipt(r, f)
		}
		due = timer.Earlier(due, timer.Later(f.at, r.inquired).Add(inquireEvery))
	}
	return due
}

// askAbout asks a member what has become of an offer.
func (k *courier) askAbout(sc *scope, m *member, f *offer, limit time.Duration, then func(call.Delivered, error)) {
	pass := k.m.pass(k.identity, m.Key)
	ask(k.m, sc, m, call.Receipt{Stream: k.name, Number: f.last, Known: k.m.trust.knownOf(k.name.Recipient), Pass: pass}, limit, then)
}

// inquiry finds out whether the section has heard of an offer. If it has, or nobody answers,
// the member is given longer. If not, the best of those that said so takes its place.
type inquiry struct {
	k       *courier
	route   *route
	offer   *offer
	scope   scope
	members []*member // best first
	open    int
	best    int // the first of them that has not heard of the offer, or len(members)
	began   time.Time
}

func (k *courier) doubt(r *route, f *offer) {
	f.doubted = true
	section := &k.m.section
	members := slices.DeleteFunc(section.byRank(section.members), func(m *member) bool { return m == r.member || k.passes(m) })
	members = members[:min(doubtsAsked, len(members))]
	q := &inquiry{k: k, route: r, offer: f, scope: scope{parent: &r.scope}, members: members, open: len(members), best: len(members), began: k.m.now}
	for i, m := range members {
		k.askAbout(&q.scope, m, f, inquiryTime, func(_ call.Delivered, err error) { q.hear(i, err) })
	}
}

func (q *inquiry) hear(i int, err error) {
	m := q.k.m
	q.open--
	switch {
	case err == nil || errors.Is(err, mail.ErrPending):
		q.best = len(q.members)
		q.conclude()
		return
	case errors.Is(err, mail.ErrGap):
		if q.best == len(q.members) {
			m.set(new(timer.Timer), &q.scope, waveTime, q.conclude) // after any that are as near
		}
		q.best = min(q.best, i)
		q.members[i].roundTrip = min(q.members[i].roundTrip, m.now.Sub(q.began))
	}
	if q.open == 0 {
		q.conclude()
	}
}

func (q *inquiry) conclude() {
	k, r, f := q.k, q.route, q.offer
	k.m.end(&q.scope)
	f.heard = q.best == len(q.members)
	if f.heard || k.route != r || f.last <= max(r.accepted, k.delivered.Number) {
		return
	}
	for _, m := range q.members[:q.best] {
		k.pass(m, errMute)
	}
	k.leave(r, errMute)
	k.setRoute(q.members[q.best])
	k.nudge()
}

// askForReceipt asks others, since the member that owes a receipt may answer pings and yet keep it.
func (k *courier) askForReceipt(r *route, f *offer) {
	for _, m := range k.others(r.member) {
		k.askAbout(&r.scope, m, f, 2*mostPatience, func(answer call.Delivered, err error) {
			if err == nil {
				k.takeReceipt(r, f, m, answer)
			}
		})
	}
}

func (k *courier) takeReceipt(r *route, f *offer, from *member, answer call.Delivered) {
	kept := k.delivered.Number < f.last
	k.attested(&route{member: from, scope: scope{parent: &r.scope}}, f, mail.Inbox, answer, func(err error) {
		switch {
		case err == nil && kept:
			k.m.section.bench(r.member, errMute)
		case errors.Is(err, chain.ErrRetired) && k.m.now.Sub(f.at) > k.m.network.Params.Grace/2:
			k.failed(r, errWaited) // it is old enough for that to be true, and only a resend gets it signed again
		case errors.Is(err, chain.ErrInvalid):
			k.m.section.bench(from, err)
		}
	})
}

// others returns up to receiptsAsked members but m, at random, and none that is known to lie.
func (k *courier) others(m *member) []*member {
	others := slices.DeleteFunc(slices.Clone(k.m.section.members), func(other *member) bool {
		return other == m || (other.bench == benchLiar && other.benched(k.m.now))
	})
	k.m.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(receiptsAsked, len(others))]
}
