package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
)

const (
	// spacing is the wait between two calls of a stream, for each one that is open.
	// An idle stream never waits, and a busy one settles at a few dozen open calls.
	spacing  = 250 * time.Microsecond
	maxCalls = 128
	// uploadTime is allowed for each byte of a call, as on a link of 8 Mbit/s.
	uploadTime = time.Microsecond
	// maxLeft bounds the members that were left but may still answer.
	maxLeft = 3
	// checkEvery is how often a member that owes a receipt must answer a ping.
	checkEvery = 2 * time.Second
)

// errWaited is the reason for a resend, which need not be the member's fault.
var errWaited = errors.New("the receipt is overdue")

// errBenched is the reason for passing over a member whose fault the section has already noted.
var errBenched = errors.New("the member has failed")

// courier gets a stream's queue delivered, through one member at a time. It
// lives while there is a queue, and the stream's lock guards it.
type courier struct {
	*outgoing
	wake       chan struct{}
	route      *route
	left       []*route
	passed     map[*member]error // over, by this stream alone, and why
	failures   int               // since the last progress
	progressed time.Time
	resumeAt   time.Time
}

// route is the calls made to one member. It starts from the first message without a receipt.
type route struct {
	member   *member
	ctx      context.Context
	hangUp   context.CancelFunc
	offers   []*offer // that are open, in order
	offered  uint64
	accepted uint64
	latest   time.Time // of the offers
	checked  time.Time
	inquired time.Time
	rewound  bool
	resent   bool
	ahead    *prefetch     // of the recipient's chain, if that had expired
	slack    time.Duration // is how much longer than usual the member may take
}

// offer is one call.
type offer struct {
	last  uint64
	at    time.Time
	bytes int
	// Whether other members have been asked about it, and whether any had heard of it.
	doubted, heard bool
}

// unaccepted returns the first offer that is, if any, and the time to allow for sending all such.
func (r *route) unaccepted() (first *offer, upload time.Duration) {
	for _, f := range slices.Backward(r.offers) {
		if f.last > r.accepted {
			first, upload = f, upload+time.Duration(f.bytes)*uploadTime
		}
	}
	return first, upload
}

func newCourier(o *outgoing) *courier {
	return &courier{outgoing: o, wake: make(chan struct{}, 1), passed: map[*member]error{}, progressed: time.Now()}
}

func (k *courier) nudge() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *courier) run() {
	timer := time.NewTimer(0)
	k.mu.Lock()
	for len(k.queue) > 0 && k.c.ctx.Err() == nil {
		wait := k.step(time.Now())
		if wait <= 0 {
			continue
		}
		k.mu.Unlock()
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-k.wake:
		case <-k.c.ctx.Done():
		}
		k.mu.Lock()
	}
	k.setRoute(nil)
	for _, r := range k.left {
		r.hangUp()
	}
	k.courier = nil
	k.mu.Unlock()
}

// step does the next thing that is due, or returns how long until there is one.
func (k *courier) step(now time.Time) time.Duration {
	if k.route == nil {
		if now.Before(k.resumeAt) {
			return k.resumeAt.Sub(now)
		}
		k.choose()
		return 0
	}
	r := k.route
	r.offers = slices.DeleteFunc(r.offers, func(f *offer) bool { return f.last <= k.delivered.Number })
	if len(r.offers) == 0 && !r.latest.IsZero() { // its work is done, and the member may have been a stopgap
		k.setRoute(nil)
		return 0
	}
	r.offered = max(r.offered, k.delivered.Number)
	due, reason := k.deadline(r)
	if reason != nil && !now.Before(due) {
		k.overdue(r, reason)
		return 0
	}
	if len(r.offers) > 0 {
		due = earlier(due, earlier(k.check(r, now), k.inquire(r, now)))
	}
	if batch := k.nextBatch(r); len(batch) > 0 && len(r.offers) < maxCalls {
		next := r.latest.Add(time.Duration(len(r.offers)) * spacing)
		if !now.Before(next) {
			k.offer(r, batch)
			return 0
		}
		due = earlier(due, next)
	}
	return due.Sub(now)
}

// overdue leaves a route whose time is up. A hub gets the first resend itself, since any other member would start a round for it.
func (k *courier) overdue(r *route, reason error) {
	if r.slack == 0 || r.resent || !errors.Is(reason, errWaited) {
		k.leave(r, reason)
		return
	}
	k.setRoute(r.member)
	k.route.resent = true
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// deadline returns when to leave a route if nothing happens, and why.
func (k *courier) deadline(r *route) (due time.Time, reason error) {
	due = time.Now().Add(time.Hour)
	if f, upload := r.unaccepted(); f != nil {
		patience := k.c.section.patience(k.failures)
		if f.heard {
			patience = mostPatience
		}
		due, reason = f.at.Add(patience+upload+r.slack), errMute
	}
	if resend := k.c.config.Resend; resend > 0 && len(r.offers) > 0 && r.offers[0].last <= r.accepted {
		if at := r.offers[0].at.Add(resend); at.Before(due) {
			due, reason = at, errWaited
		}
	}
	return due, reason
}

// check pings a member that has been quiet, since a frozen one breaks no connection. It returns when to check next.
func (k *courier) check(r *route, now time.Time) time.Time {
	// The longer a message waits, the likelier that the network is slow, and that many others wait too.
	every := min(max(checkEvery, now.Sub(k.progressed)/2), mostPatience)
	if due := later(r.checked, k.c.section.heardFrom(r.member)).Add(every); now.Before(due) {
		return due
	}
	r.checked = now
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, every+k.c.section.patience(0)+r.slack)
		defer cancel()
		if _, err := r.member.remote().Ping(ctx); err != nil {
			k.failed(r, fmt.Errorf("%w: %w", errMute, err))
		} else {
			k.c.section.hear(r.member)
		}
	}()
	return now.Add(every)
}

func (k *courier) known() chain.Known {
	return k.c.trust.known(k.c.trust.headOf(k.stream.Recipient).Prefix)
}

// choose picks the member for a new route. It lets go of the lock meanwhile.
func (k *courier) choose() {
	passed, since := maps.Clone(k.passed), k.queue[0].queued
	k.mu.Unlock()
	k.c.section.queue.wait(k.c.ctx, since, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.accepted > k.delivered.Number
	})
	m, err := k.c.section.pickHub(k.c.ctx, func(m *member) bool { return passed[m] != nil })
	k.mu.Lock()
	switch {
	case err == nil:
		k.setRoute(m)
	case errors.Is(err, errNoMember) && len(passed) > 0:
		clear(k.passed) // all have had a turn
	default:
		k.backOff(err)
	}
}

func (k *courier) backOff(err error) {
	k.failures++
	k.trouble, k.resumeAt = err, time.Now().Add(backoff(k.failures))
}

// setRoute starts afresh with a member, or with none. The old route's calls stay open: it may only be slow.
func (k *courier) setRoute(m *member) {
	if k.route != nil {
		if k.left = append(k.left, k.route); len(k.left) > maxLeft {
			k.left[0].hangUp()
			k.left = k.left[1:]
		}
	}
	if k.route = nil; m != nil {
		k.route = &route{member: m, checked: time.Now()}
		if k.failures == 0 && k.c.section.lingers(m) {
			k.route.slack = hubSlack
		}
		k.route.ctx, k.route.hangUp = context.WithCancel(k.c.ctx)
	}
}

// nextBatch returns the messages that the window has room for. Accepted ones go
// apart from the rest, so that a refusal cannot keep them from their receipts,
// and while one stands a single message is enough to ask again.
func (k *courier) nextBatch(r *route) []*Sending {
	last := min(k.tail().Number, k.delivered.Number+mail.Window)
	if r.offered < k.accepted {
		last = min(last, k.accepted)
	} else if k.refusal != nil {
		last = min(last, k.accepted+1)
	}
	window := k.upTo(last)
	if k.bytes > mail.WindowBytes {
		for i, size := 0, 0; i < len(window); i++ {
			if size += len(window[i].Message.Payload); size > mail.WindowBytes {
				window = window[:i]
			}
		}
	}
	return window[min(len(k.upTo(r.offered)), len(window)):]
}

// offer saves a batch and then makes a call of it. It lets go of the lock meanwhile.
func (k *courier) offer(r *route, batch []*Sending) {
	f := &offer{last: batch[len(batch)-1].Position.Number}
	messages := make([]mail.Message, len(batch))
	for i, s := range batch {
		messages[i] = s.Message
		f.bytes += len(s.Message.Payload)
	}
	k.mu.Unlock()
	err := k.c.sync()
	k.mu.Lock()
	if err != nil || k.route != r {
		return
	}
	f.at = time.Now()
	r.offers, r.offered, r.latest = append(r.offers, f), f.last, f.at
	if r.ahead == nil {
		r.ahead = k.c.trust.prefetch(r.ctx, r.member, k.stream.Recipient)
	}
	request := call.Send{Messages: messages}
	if !r.ahead.running() { // or the receipt would bring the same links
		request.Known = k.known()
	}
	go func() {
		if err := k.carry(r, f, request); err != nil {
			k.failed(r, err)
		}
	}()
}

// carry makes one call, and returns nil only if it ended in a verified receipt.
func (k *courier) carry(r *route, f *offer, request call.Send) error {
	for event, err := range r.member.remote().Send(r.ctx, request) {
		switch e := event.(type) {
		case call.Accepted:
			if err == nil {
				err = k.attested(r, f, mail.Outbox, call.Delivered{Attestation: e.Attestation})
			}
		case call.Delivered:
			if err == nil {
				return k.attested(r, f, mail.Inbox, e)
			}
		}
		if err != nil {
			return err
		}
	}
	return errMute
}

// attested verifies the answer of either stage, and records it.
func (k *courier) attested(r *route, f *offer, box mail.Box, answer call.Delivered) error {
	a, took := &answer.Attestation, time.Since(f.at)
	if a.Box != box || a.Stream != k.stream || a.Position.Number < f.last {
		return fmt.Errorf("%w: the attestation is for something else", chain.ErrInvalid)
	}
	if box == mail.Inbox {
		k.mu.Lock()
		stale, ahead := a.Position.Number <= k.delivered.Number, r.ahead
		k.mu.Unlock()
		if stale { // a later call's receipt has covered it, so spare the signatures
			return nil
		}
		ahead.wait()
	}
	key, spent, err := k.c.trust.keyOf(r.ctx, r.member, a, &answer.Proof)
	if err == nil {
		err = a.Check(k.c.network, key, key.Roster.Quorum())
	}
	if err != nil {
		return err
	}
	if box == mail.Outbox {
		k.c.section.served(r.member, took)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	defer k.nudge()
	r.accepted, r.checked = max(r.accepted, a.Position.Number), time.Now()
	if a.Position.Number > k.accepted {
		k.c.section.queue.accepted()
	}
	if box == mail.Inbox || a.Position.Number > k.accepted {
		k.progress()
	}
	if k.accept(a) && box == mail.Inbox {
		r.rewound = false
		r.ahead.charge(&spent)
		k.deliver(Delivery{
			Receipt: mail.Receipt{Attestation: *a}, Key: key.Key, Path: answer.Path, At: time.Now(),
			Links: spent.links, ProofBytes: spent.bytes,
		})
	}
	return nil
}

// progress forgets past failures. Members that held the stream up alone were at fault after all.
func (k *courier) progress() {
	for m, reason := range k.passed {
		// If others kept it waiting too, it was probably an outage, and a hub must not lose its senders for that.
		outage := len(k.passed) > 1 && errors.Is(reason, errWaited) && k.c.section.lingers(m)
		if k.refusal == nil && !errors.Is(reason, errBenched) && !outage {
			k.c.section.bench(m, reason)
		}
	}
	clear(k.passed)
	k.failures, k.progressed = 0, time.Now()
}

func (k *courier) failed(r *route, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.route != r || r.ctx.Err() != nil {
		return
	}
	if errors.Is(err, mail.ErrGap) && !r.rewound {
		k.setRoute(r.member)
		k.route.rewound = true
	} else {
		k.leave(r, err)
	}
	k.nudge()
}

// leave gives up on the current route. What may be the whole section's answer
// counts against the member for this stream only, until the others have spoken.
func (k *courier) leave(r *route, err error) {
	k.setRoute(nil)
	k.backOff(fmt.Errorf("%s: %w", r.member.API, err))
	passing := []error{errWaited, mail.ErrMailboxFull, mail.ErrOverloaded, mail.ErrWindowFull}
	reasons := append(passing, mail.ErrConflict, mail.ErrSignature, mail.ErrTooLarge)
	i := slices.IndexFunc(reasons, func(reason error) bool { return errors.Is(err, reason) })
	if i < 0 {
		// It has had its turn too. Otherwise, once all the living had refused, only the dead would be asked.
		k.passed[r.member] = errBenched
		k.c.section.fault(r.member, err)
		return
	}
	reason, agreed := reasons[i], 0
	if errors.Is(reason, mail.ErrOverloaded) {
		k.c.section.queue.refused()
	}
	k.passed[r.member] = reason
	for m, given := range k.passed {
		if errors.Is(given, reason) && k.c.section.has(m) {
			agreed++
		}
	}
	if errors.Is(reason, errWaited) || agreed < k.c.section.witnesses() {
		return
	}
	if i >= len(passing) {
		k.abandon(reason)
		return
	}
	k.refusal = reason
	k.refused.broadcast()
}
