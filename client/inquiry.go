package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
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

// word is a member's answer to an inquiry.
type word struct {
	member    *member
	delivered call.Delivered
	err       error
}

// inquire starts whatever inquiry is due about a route, and returns when the next is.
func (k *courier) inquire(r *route, now time.Time) time.Time {
	due := now.Add(time.Hour)
	if f, upload := r.unaccepted(); f != nil && !f.doubted {
		if due = f.at.Add(k.c.section.overdue() + upload + r.slack); !now.Before(due) {
			f.doubted = true
			go k.doubt(r, f, k.c.section.alternatives(func(m *member) bool { return m == r.member || k.passed[m] != nil }))
			return k.inquire(r, now)
		}
	}
	if f := r.offers[0]; k.c.config.Resend < 0 && f.last <= r.accepted {
		if now.Sub(f.at) >= inquireEvery && now.Sub(r.inquired) >= inquireEvery {
			r.inquired = now
			go k.claim(r, f)
		}
		due = earlier(due, later(f.at, r.inquired).Add(inquireEvery))
	}
	return due
}

// ask puts the same question to some members at once. Each gives one word by the time that ctx ends.
func (k *courier) ask(ctx context.Context, members []*member, number uint64) <-chan word {
	words, known := make(chan word, len(members)), k.known()
	for _, m := range members {
		go func() {
			pass := mail.NewPass(k.c.network, k.c.config.Secret, m.Key, time.Now())
			delivered, err := m.remote().Receipt(ctx, call.Receipt{Stream: k.stream, Number: number, Known: known, Pass: pass})
			words <- word{m, delivered, err}
		}()
	}
	return words
}

// doubt finds out whether the section has heard of an offer. If it has, or nobody answers,
// the member is given longer. If not, the best of those that said so takes its place.
func (k *courier) doubt(r *route, f *offer, members []*member) {
	ctx, cancel := context.WithTimeout(r.ctx, inquiryTime)
	defer cancel()
	best := len(members)
	words, began := k.ask(ctx, members, f.last), time.Now()
	for range members {
		switch w := <-words; {
		case errors.Is(w.err, mail.ErrGap):
			if best == len(members) {
				time.AfterFunc(waveTime, cancel) // for any that are as near
			}
			best = min(best, slices.Index(members, w.member))
			k.c.section.timed(w.member, time.Since(began))
		case w.err == nil || errors.Is(w.err, mail.ErrPending):
			k.mu.Lock()
			f.heard = true
			k.mu.Unlock()
			return
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	unanswered := best == len(members)
	f.heard = unanswered && len(members) > 0
	if unanswered || k.route != r || f.last <= max(r.accepted, k.delivered.Number) {
		return
	}
	for _, m := range members[:best] {
		k.passed[m] = errMute
	}
	k.leave(r, errMute)
	k.setRoute(members[best])
	k.nudge()
}

// claim asks others for a receipt, since the member that owes it may answer pings and yet keep it.
func (k *courier) claim(r *route, f *offer) {
	ctx, cancel := context.WithTimeout(r.ctx, 2*mostPatience)
	defer cancel()
	members := k.c.section.others(r.member, receiptsAsked)
	words := k.ask(ctx, members, f.last)
	for range members {
		w := <-words
		if w.err != nil {
			continue
		}
		k.mu.Lock()
		kept := k.delivered.Number < f.last
		k.mu.Unlock()
		switch err := k.attested(&route{member: w.member, ctx: ctx}, f, mail.Inbox, w.delivered); {
		case err == nil && kept:
			k.c.section.bench(r.member, errMute)
		case errors.Is(err, chain.ErrRetired) && time.Since(f.at) > k.c.network.Params.Grace/2:
			k.failed(r, errWaited) // it is old enough for that to be true, and only a resend gets it signed again
		case errors.Is(err, chain.ErrInvalid):
			k.c.section.bench(w.member, err)
		}
	}
}
