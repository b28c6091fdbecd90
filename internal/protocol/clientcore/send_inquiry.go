package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

// A stream that never resends must still get its receipt from a member that keeps it. So it asks others, which costs them no round.

// It asks so many members, so often. Of many such streams, each may leave an inquiryShare-th of its wait in between.
const (
	receiptsAsked = 2
	inquiryShare  = 4
	inquireEvery  = 3 * time.Second
)

// inquire asks about a route's first call if that is due, and returns when it next is.
func (k *courier) inquire(r *route, now time.Time) time.Time {
	f := r.offers[0]
	if k.identity.Resend >= 0 || f.last > r.accepted || k.doubted {
		return now.Add(nothingDue)
	}
	last := timer.Later(f.at, r.inquired)
	due := last.Add(k.asLongAgain(last, leastWait))
	if !r.busy {
		due = timer.Earlier(last.Add(min(last.Sub(f.at)/inquiryShare, longestWait)), k.m.section.nextProbe(inquireEvery))
	}
	due = timer.Later(due, timer.Later(last.Add(inquireEvery), k.m.section.busyUntil))
	if now.Before(due) {
		return due
	}
	r.inquired, k.m.section.probed = now, now
	k.askForReceipt(r, f)
	ask(k.m, &r.scope, r.member, call.Ping{}, pingTime, func(_ call.Pong, err error) {
		if err != nil { // a frozen member breaks no connection
			k.failed(r, err)
		}
	})
	return now
}

// askForReceipt asks others, since the member that owes a receipt may answer pings and yet keep it.
func (k *courier) askForReceipt(r *route, f *offer) {
	for _, m := range k.others(r.member) {
		request := call.Receipt{Stream: k.name, Number: f.last, Known: k.m.trust.knownOf(k.name.Recipient), Pass: k.m.pass(k.identity, m.Key)}
		ask(k.m, &r.scope, m, request, 2*longestSample, func(answer call.Delivered, err error) {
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
			k.m.section.demote(r.member, errSilent)
		case errors.Is(err, chain.ErrRetired) && k.m.now.Sub(f.at) > k.m.network.Params.Grace/2:
			k.failed(r, errWaited) // it is old enough for that to be true, and only a resend gets it signed again
		case errors.Is(err, chain.ErrInvalid):
			k.m.section.demote(from, err)
		}
	})
}

// others returns up to receiptsAsked members but m, at random, and none that is known to lie.
func (k *courier) others(m *member) []*member {
	others := slices.DeleteFunc(slices.Clone(k.m.section.members), func(other *member) bool {
		return other == m || (other.demotion == demotionLiar && other.demoted(k.m.now))
	})
	k.m.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(receiptsAsked, len(others))]
}
