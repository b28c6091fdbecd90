package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

const (
	// spacing is the wait between two calls of a stream, for each one that is open.
	// An idle stream never waits, and a busy one settles at a few dozen open calls.
	spacing  = 250 * time.Microsecond
	maxCalls = 128
	// A member may say to wait, then that the section is full, and once more with the word that it is busy.
	maxWaiting = 3
	// Members are called two at a time until more than a third have been, and their calls stay open, so an honest
	// one is among them. Such a one accepts, or says to wait, within about answerTime. The gap doubles with each
	// pair, up to laterAnswerTime, since it grows likelier that the section or the way there is slow.
	answerTime, laterAnswerTime = time.Second, 5 * time.Second
	// Once told to wait, the client gives firstWait, and then laterWait to each pair. That still reaches more than a
	// third within P4's 30 s.
	firstWait, laterWait = 4 * time.Second, 7 * time.Second
	// A stream that must wait, by its section's word or by that of over a third, calls one further member after as long
	// again as it has waited, within these bounds.
	leastWait, longestWait = 15 * time.Second, time.Minute
	// So many calls go to the nearest members, and further ones to those that the client has drawn.
	nearCalls = 3
	// A message that is certified is sent again after keptTime unless it is accepted by then, even by an identity that never resends.
	keptTime = 5 * time.Second
	// A section that is overloaded is asked again so many times more slowly than after other failures. The longest such wait
	// leaves time for the round trips, so that mail goes within five seconds of there being room.
	overloadBackoff, longestBackoff = 5, 4500 * time.Millisecond
	// nothingDue stands for a wait that only an answer or a new message ends.
	nothingDue = time.Hour
)

// errWaited is the reason for a resend, which need not be the member's fault.
var errWaited = errors.New("the receipt is overdue")

// errDemoted is the reason for passing over a member whose fault the section has already noted.
var errDemoted = errors.New("the member has failed")

// courierState says what a courier waits for. Without a route it goes from acting through
// queueing and choosing back to acting, and with one it goes through saving for each call.
type courierState uint8

const (
	acting   courierState = iota // for its alarm, or an answer
	queueing                     // for its turn among the client's streams
	choosing                     // for the section to be known
	saving                       // for a batch to reach the disk
)

// courier gets a stream's queue delivered, through one member at a time. It lives while there is a queue.
type courier struct {
	*Stream
	scope  scope
	state  courierState
	alarm  timer.Timer
	route  *route
	left   []*route
	passed []passing
	gaps   []*member // have refused it for one, since the last progress or question about that
	// Since the last progress: how often it has left a member, and of those how often after being told to wait.
	failures, waits int
	resumeAt        time.Time
	paired          bool      // the member before was silent, so the next is called along with this one
	began           time.Time // its present wait, which any progress ends
	askingHead      bool      // of its outbox, which may have been rolled back
	lacked          uint64    // the last message with a receipt, if a quorum has said that the outbox ends before it
	place           place     // in the sender's window
	since           time.Time // orders it while it is queueing, or aside
	unlocking       unlocking
	// removed says that over a third have called its device removed. It then gets the receipts of what was certified.
	removed  bool
	scatters bool // it does not begin with the nearest members
}

// passing is a member that one stream passes over, and why.
type passing struct {
	member *member
	reason error
	at     time.Time
}

// route is the calls made to one member. It starts from the first message that is not settled.
type route struct {
	member    *member
	scope     scope
	offers    []*offer // that are open, in order
	offered   uint64
	accepted  uint64
	latest    time.Time // of the offers
	inquired  time.Time
	askedHead time.Time
	told      time.Time // when the member first said to wait, since the last progress and unless its call has ended
	busy      bool      // it has answered with the section's word for that
	broken    bool      // one of its calls has failed
	rewound   bool
	ahead     *prefetch // of the recipient's chain, if that had expired
}

// offer is one call.
type offer struct {
	last   uint64
	at     time.Time
	upload *upload
	told   int // to wait
	// after is what its message follows, if it asks for a recount.
	after *mail.Position
}

// holds reports whether a route has an open call for a message, at a member that still answers.
func (r *route) holds(number uint64) bool {
	if len(r.offers) == 0 || r.offers[len(r.offers)-1].last < number {
		return false
	}
	return !r.broken && r.member.watch.lost.Before(r.latest) && !r.member.watch.doubted
}

// unaccepted returns the first offer that is, if any.
func (r *route) unaccepted() *offer {
	if i := slices.IndexFunc(r.offers, func(f *offer) bool { return f.last > r.accepted }); i >= 0 {
		return r.offers[i]
	}
	return nil
}

// settled counts the messages that will not be sent again.
func (k *courier) settled() uint64 {
	if k.identity.Resend == Once {
		return k.accepted
	}
	return k.delivered.Number
}

// nudge has the courier look again at what is due, in this turn.
func (k *courier) nudge() { k.m.set(&k.alarm, &k.scope, 0, k.run) }

func (k *courier) run() {
	if len(k.queue) == 0 {
		k.m.sender.stop(k.Stream)
	} else if k.state == acting {
		k.m.set(&k.alarm, &k.scope, k.step(k.m.now).Sub(k.m.now), k.run)
	}
}

// step does the next thing that is due, and returns when to look again.
func (k *courier) step(now time.Time) time.Time {
	k.checkHead()
	r := k.route
	switch {
	case r != nil:
	case k.settled() >= k.showable(), k.unlocking.receipts > 0:
		return now.Add(nothingDue)
	case now.Before(k.resumeAt):
		return k.resumeAt
	default:
		k.m.sender.enqueue(k)
		return now
	}
	r.offers = slices.DeleteFunc(r.offers, func(f *offer) bool { return f.last <= k.answered() })
	if last := k.settled(); len(r.offers) == 0 && last > k.answered() && len(k.holders(last)) == 0 {
		r.offers = []*offer{{last: last, at: now, upload: new(upload)}} // it is not sent again, so its receipt is asked for
	}
	if len(r.offers) == 0 && !r.latest.IsZero() { // its work is done, and the member may have been a stopgap
		k.setRoute(nil)
		return now
	}
	r.offered, r.accepted = max(r.offered, k.settled()), max(r.accepted, k.accepted)
	due, reason := k.deadline(r, now)
	if reason != nil && !now.Before(due) {
		if k.held(r.offered) || k.m.section.stalled() {
			k.m.section.probed = now
		}
		k.leave(r, reason)
		return now
	}
	if k.awaitsHead() {
		return k.askHead(r, now)
	}
	if len(r.offers) > 0 {
		due = timer.Earlier(timer.Earlier(due, k.watch(now)), k.inquire(r, now))
	}
	if batch := k.nextBatch(r); len(batch) > 0 && len(r.offers) < maxCalls && (k.told().IsZero() || len(r.offers) == 0) {
		next := r.latest.Add(time.Duration(len(r.offers)) * spacing)
		batch = k.m.sender.uplink.fit(now, batch, len(r.offers) == 0)
		if len(batch) == 0 {
			next = now.Add(roomEvery)
		}
		if !now.Before(next) {
			k.save(r, batch)
			return now
		}
		due = timer.Earlier(due, next)
	}
	return due
}

// deadline returns when to leave a route if nothing happens, and why.
func (k *courier) deadline(r *route, now time.Time) (due time.Time, reason error) {
	due = now.Add(nothingDue)
	if f := r.unaccepted(); f != nil {
		due, reason = k.postpone(r, f, k.nextCallAt(f.at.Add(f.upload.allowed))), errSilent
	}
	for _, f := range r.offers {
		resend := f.resendTime(k.identity.Resend, k.kept)
		if f.last > r.accepted || resend <= 0 {
			continue
		}
		if at := k.postpone(r, f, f.at.Add(resend)); at.Before(due) {
			due, reason = at, errWaited
		}
	}
	return due, reason
}

// postpone returns when to call a further member for an offer, in place of a time at which that would only add load.
func (k *courier) postpone(r *route, f *offer, due time.Time) time.Time {
	if k.paired && !k.m.section.busy() && !k.held(f.last) {
		return due
	}
	least := leastWait
	if f.last > k.accepted && k.told().IsZero() {
		least = firstWait // nobody has answered, and a silent member may be dead
	}
	late := f.at.Add(k.asLongAgain(f.at, least))
	switch {
	case r.busy:
	case f.last > k.accepted && k.unheard(r):
		late = k.m.section.nextProbe(laterWait)
	case !k.held(f.last):
		late = timer.Earlier(late, k.m.section.busyUntil)
	case k.told().IsZero(): // nothing explains the wait, so an answer may have been lost
		late = timer.Earlier(late, k.m.section.nextProbe(laterWait))
	}
	return timer.Later(due, late)
}

// unheard reports whether the section is stalled, and a route's member is no exception.
func (k *courier) unheard(r *route) bool {
	return (r.member.late || !r.member.unanswered.IsZero()) && k.m.section.stalled()
}

// asLongAgain returns the wait that follows a call at some time. Calls then grow with the logarithm of the whole wait.
func (k *courier) asLongAgain(called time.Time, least time.Duration) time.Duration {
	return min(max(called.Sub(k.began), least), longestWait)
}

// holders returns the members that have an open call for a message.
func (k *courier) holders(number uint64) (members []*member) {
	for _, r := range k.routes() {
		if r.holds(number) && k.m.section.has(r.member) && !slices.Contains(members, r.member) {
			members = append(members, r.member)
		}
	}
	return members
}

// held reports whether over a third have an open call for a message, and so an honest member.
func (k *courier) held(number uint64) bool {
	witnesses := k.m.section.witnesses()
	return len(k.left)+1 >= witnesses && len(k.holders(number)) >= witnesses
}

// watch has the members pinged on which the stream counts, and returns when to look again at what has come of that.
func (k *courier) watch(now time.Time) time.Time {
	first := k.route.offers[0].last
	if !k.held(first) {
		return now.Add(nothingDue)
	}
	probing := first > k.accepted && k.unheard(k.route) // its calls then do the work of pings
	if !k.m.section.busy() && !k.route.busy && !probing {
		k.m.section.watch(k.holders(first))
	}
	return now.Add(answerTime / 2)
}

// resendTime returns how long a call that is certified may go without its receipt, unless that is for ever.
func (f *offer) resendTime(resend time.Duration, kept uint64) time.Duration {
	if f.last > kept && resend != Once && (resend <= 0 || resend > keptTime) {
		return keptTime // its member may be keeping the certificate to itself
	}
	return resend
}

// nextCallAt returns when to call another member for messages that have been sent by some time. That
// member passes them to the same leader as the one before, so it costs little to call one too many.
func (k *courier) nextCallAt(sent time.Time) time.Time {
	called := len(k.passed)
	switch {
	case k.paired:
		return sent
	case k.told().IsZero() && called == 0:
		return sent.Add(min(k.m.section.accepting.overdue(), answerTime))
	case k.told().IsZero():
		return sent.Add(min(answerTime<<max(called/2-1, 0), laterAnswerTime))
	case k.waits == 0:
		return timer.Later(k.told(), sent).Add(firstWait)
	}
	return sent.Add(laterWait)
}

// routes returns those whose calls may be open, oldest first.
func (k *courier) routes() []*route {
	if k.route == nil {
		return k.left
	}
	return append(slices.Clip(k.left), k.route)
}

// told returns when the stream was told to wait by a member that is still at work on it, or the zero time.
func (k *courier) told() time.Time {
	for _, r := range k.routes() {
		if !r.told.IsZero() && r.holds(k.accepted+1) {
			return r.told
		}
	}
	return time.Time{}
}

// waiting takes a member's word that the messages will take a while. It may be one that was left a while ago.
func (k *courier) waiting(r *route, f *offer, e call.Waiting) error {
	if f.told++; f.told > maxWaiting {
		return errUnexpected
	}
	if f.told == 1 {
		f.upload.answered = k.m.now.Sub(f.at)
	}
	if e.Busy != nil {
		if err := k.m.section.takeBusy(r.member, e.Busy); err != nil {
			return err
		}
		r.busy = k.m.section.busy()
	}
	k.nudge()
	if f.last <= k.accepted {
		return nil
	}
	if k.told().IsZero() {
		k.waits = 0 // whoever said so before is gone, so it is as far from an honest member as it was at the start
	}
	if r.told.IsZero() {
		r.told = k.m.now
	}
	if e.Full {
		k.m.sender.resize(1)
	} else if f.told == 1 || e.Busy == nil { // a word that comes later says nothing of why this call waits
		k.m.sender.setAside(k) // this stream must not hold up those to other destinations
	}
	return nil
}

func (k *courier) passes(m *member) bool {
	return slices.ContainsFunc(k.passed, func(p passing) bool { return p.member == m })
}

func (k *courier) pass(m *member, reason error) {
	k.passed = append(slices.DeleteFunc(k.passed, func(p passing) bool { return p.member == m }), passing{m, reason, k.m.now})
}

// choose picks the member for a new route.
func (k *courier) choose() {
	k.state = choosing
	// An outage that outlasts the key leaves no reason to think that the members called before it are still at work.
	if key := k.m.section.key; key.Key != nil && !k.m.trust.live(key) {
		k.startOver()
		for _, r := range k.left {
			r.broken = true
		}
	}
	k.m.section.pick(&k.scope, k.passes, func(nearest *member, err error) {
		switch {
		case err == nil && (len(k.passed) >= nearCalls || k.scatters):
			k.setRoute(k.m.section.scattered(k.passes))
		case err == nil:
			k.setRoute(nearest)
		case errors.Is(err, errNoMember) && k.doubted && k.agreed(mail.ErrConflict) >= k.m.section.witnesses():
			k.leaveUncounted() // any one of them could have given the recount
		case errors.Is(err, errNoMember) && len(k.passed) > 0:
			k.passed = nil // all have had a turn
		default:
			k.backOff(err)
			k.m.sender.release(k)
		}
		k.state = acting
		k.nudge()
	})
}

func (k *courier) backOff(err error) {
	k.failures++
	wait := k.m.backoff(k.failures)
	switch {
	case errors.Is(err, mail.ErrOverloaded):
		wait = min(wait*overloadBackoff, longestBackoff)
	case errors.Is(err, errSilent), errors.Is(err, errWaited):
		wait = 0 // it has waited already
	}
	k.trouble, k.resumeAt = err, k.m.now.Add(wait)
}

// setRoute starts afresh with a member, or with none. The old route's calls stay open: it may only be slow.
func (k *courier) setRoute(m *member) {
	if k.route != nil {
		k.left = append(k.left, k.route)
	}
	if len(k.left) > k.m.section.witnesses() {
		i := max(slices.IndexFunc(k.left, func(r *route) bool { return !r.holds(k.delivered.Number + 1) }), 0)
		k.m.end(&k.left[i].scope)
		k.left = slices.Delete(k.left, i, i+1)
	}
	k.route = nil
	if m == nil {
		return
	}
	k.route = &route{member: m, scope: scope{parent: &k.scope}}
}

// nextBatch returns the messages that the window has room for. Accepted ones go
// apart from the rest, so that a refusal cannot keep them from their receipts,
// and while one stands a single message is enough to ask again.
func (k *courier) nextBatch(r *route) []queued {
	last := min(k.showable(), k.settled()+mail.Window)
	if k.doubted {
		last = min(last, k.settled()+1)
	} else if r.offered < k.accepted || k.removed && k.accepted > k.settled() {
		last = min(last, k.accepted)
	} else if k.refusal != nil || k.removed {
		last = min(last, k.accepted+1)
	}
	// While the section fails with what it has been shown, it is shown no more. That could not be moved after a rollback.
	if k.shown > k.accepted && k.failures >= k.m.section.witnesses() {
		last = min(last, k.shown)
	}
	if k.bytes > mail.WindowBytes {
		size := 0
		for _, q := range k.between(k.settled(), last) {
			size += len(q.Message.Payload)
			if size > mail.WindowBytes {
				last = q.Position.Number - 1
				break
			}
		}
	}
	return apartFromGuesses(k.between(r.offered, last), k.outranked && r.offered <= k.delivered.Number)
}

// save has a batch reach the disk, and then offers it.
func (k *courier) save(r *route, batch []queued) {
	f := &offer{last: batch[len(batch)-1].Position.Number, upload: k.m.sender.uplink.begin(k.m.now, batch)}
	messages := make([]mail.Message, len(batch))
	for i := range batch {
		messages[i] = batch[i].Message
	}
	k.state = saving
	k.m.sync(&k.scope, k.identity, func() {
		if k.route == r {
			k.offer(r, f, messages)
		}
		k.state = acting
		k.nudge()
	})
}

// offer makes a call, which ends well only with a verified receipt.
func (k *courier) offer(r *route, f *offer, messages []mail.Message) {
	f.at, k.shown = k.m.now, max(k.shown, f.last)
	if k.guessing < repeating {
		k.guessing = mayGuess
	}
	r.offers, r.offered, r.latest = append(r.offers, f), f.last, f.at
	if r.busy = false; k.failures == 0 {
		k.began = f.at
	}
	if r.ahead == nil && k.failures == 0 { // or every member that is called would be set to work on it
		r.ahead = k.m.trust.prefetch(r.member, k.name.Recipient)
	}
	request := call.Send{Messages: messages, Recount: k.doubted, WantsBusy: true}
	if k.doubted {
		f.after = &messages[0].After
	}
	if !r.ahead.running() { // or the receipt would bring the same links
		request.Known = k.m.trust.knownOf(k.name.Recipient)
	}
	var x *exchange
	end := func(err error) {
		k.m.hangUp(x)
		if err != nil {
			k.failed(r, err)
		}
	}
	x = k.m.open(&r.scope, r.member, request, func(event call.Event, err error) {
		if err != nil {
			end(err)
			return
		}
		switch e := event.(type) {
		case call.Waiting:
			if err := k.waiting(r, f, e); err != nil {
				end(err)
				return
			}
			k.m.resume(x)
		case call.Accepted:
			k.attested(r, f, mail.Outbox, call.Delivered{Attestation: e.Attestation}, func(err error) {
				if err != nil {
					end(err)
					return
				}
				k.m.resume(x)
			})
		case call.Delivered:
			k.attested(r, f, mail.Inbox, e, end)
		default:
			end(errUnexpected)
		}
	})
}

// attested verifies the answer of either stage, and records it.
func (k *courier) attested(r *route, f *offer, box mail.Box, answer call.Delivered, then func(error)) {
	took, number := k.m.now.Sub(f.at), answer.Attestation.Position.Number
	c := &claim{from: r.member, box: box, number: f.last, answer: answer, ahead: r.ahead}
	if f.after != nil && box == mail.Inbox {
		c.recount = &recount{after: *f.after, contents: answer.Recounted}
	}
	k.verify(&r.scope, c, func(v *verified, err error) {
		if v == nil {
			then(err)
			return
		}
		if box == mail.Outbox && !answer.Attestation.Kept {
			k.m.section.served(r.member, took)
		}
		behind := k.doubted || k.passable(number) > 0
		if box == mail.Outbox && behind && !k.signed(answer.Attestation.Position) {
			then(nil) // it is the receipt that will tell
			return
		}
		k.m.sender.uplink.end(f.upload, took)
		r.accepted = max(r.accepted, number)
		if number > k.accepted {
			k.m.sender.release(k)
			k.m.sender.resize(k.m.sender.window + 1)
		}
		if box == mail.Inbox || number > k.accepted {
			k.progress(r.member, took)
		}
		delivered := k.awaitsUnlock(v) || k.record(v)
		r.rewound = r.rewound && !delivered
		k.nudge()
		then(nil)
	})
}

// progress forgets past failures. If a member has served promptly, those before it were at fault after all.
func (k *courier) progress(server *member, took time.Duration) {
	prompt := took < 2*answerTime && k.agreed(errSilent) <= k.m.section.witnesses() // or the fault was the section's
	for _, p := range k.passed {
		if prompt && p.member != server && k.refusal == nil && !errors.Is(p.reason, errDemoted) {
			k.m.section.demote(p.member, p.reason)
		}
	}
	if took < pingTime {
		k.m.section.forgetSilence()
	}
	k.failures, k.gaps, k.began = 0, nil, k.m.now
	k.startOver()
}

// startOver forgets which members have been called, and what they said. Their calls stay open.
func (k *courier) startOver() {
	k.passed, k.waits, k.paired = nil, 0, false
	for _, r := range k.routes() {
		r.told = time.Time{}
	}
}

func (k *courier) failed(r *route, err error) {
	if k.heedOutranked(r.member, err) {
		return
	}
	if errors.Is(err, mail.ErrOutranked) && (len(k.queue) > 1 || k.guessing == leftOut) {
		err = fmt.Errorf("%w: %w", mail.ErrPending, err) // it may be about a later guess, which waits until it is the first
	}
	if errors.Is(err, mail.ErrGap) {
		if !slices.Contains(k.gaps, r.member) { // its refusal may come long after the courier has turned to another
			k.gaps = append(k.gaps, r.member)
		}
		k.checkHead()
	}
	if r.told, r.broken = (time.Time{}), true; k.route != r {
		k.nudge()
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
	if errors.Is(err, errSilent) {
		k.leaveSilent(r)
		return
	}
	if r.busy && errors.Is(err, mail.ErrOverloaded) {
		pause := min(k.m.jitter(k.asLongAgain(k.m.now, firstWait)), k.m.section.busyFor())
		k.resumeAt = timer.Later(k.resumeAt, k.m.now.Add(pause))
	}
	if k.paired = false; errors.Is(err, mail.ErrOverloaded) {
		k.m.sender.resize(1)
	} else if isOwnRefusal(err) {
		k.m.sender.resize(k.m.sender.window + 1) // the section has dealt with it
	}
	// The last to be refused for overload keeps its place while it backs off, or all the others would ask in turn.
	if !errors.Is(err, mail.ErrOverloaded) || k.m.sender.open > 1 {
		k.m.sender.release(k)
	}
	temporary := []error{errWaited, mail.ErrPending, mail.ErrMailboxFull, mail.ErrOverloaded, mail.ErrWindowFull}
	reasons := append(temporary, mail.ErrConflict, mail.ErrSignature, mail.ErrTooLarge, mail.ErrRemoved)
	i := slices.IndexFunc(reasons, func(reason error) bool { return errors.Is(err, reason) })
	if i < 0 {
		// It has had its turn too. Otherwise, once all the living had refused, only the dead would be asked.
		k.pass(r.member, errDemoted)
		k.m.section.fault(r.member, err)
		return
	}
	reason := reasons[i]
	switch k.pass(r.member, reason); {
	case errors.Is(reason, errWaited) || errors.Is(reason, mail.ErrPending) || k.agreed(reason) < k.m.section.witnesses():
	case errors.Is(err, mail.ErrNotRead): // One member's word says why the mailbox is full.
		k.refuse(mail.ErrNotRead)
	case i < len(temporary):
		k.refuse(reason)
	case errors.Is(reason, mail.ErrConflict):
		k.doubt()
	case errors.Is(reason, mail.ErrRemoved) && !k.removed && len(k.queue) > 1: // a call is refused for its last message
		k.removed = true
		k.startOver()
	default:
		k.abandon(reason)
	}
}

// agreed counts the members that have been passed over for a reason.
func (k *courier) agreed(reason error) (count int) {
	for _, p := range k.passed {
		if errors.Is(p.reason, reason) && k.m.section.has(p.member) {
			count++
		}
	}
	return count
}

// leaveSilent passes over a member that has not had messages accepted in time. It is blamed only if another does
// better.
func (k *courier) leaveSilent(r *route) {
	section, second := &k.m.section, k.paired
	k.pass(r.member, errSilent)
	if r.busy || section.busy() {
		k.paired = false
		return
	}
	// Those that have refused have no call, and so cannot be the honest one that is at work.
	enough := k.agreed(errSilent)+k.agreed(errWaited) >= section.witnesses()
	k.paired = !second && !k.held(r.offered) && !k.unheard(r)
	switch {
	case second:
	case !k.told().IsZero():
		k.waits++
		k.m.sender.setAside(k) // nobody has proved that the section is full
		// Those who say to wait may have sealed, and not know that the section has moved on.
		section.refreshUnless(2 * laterWait)
	case enough:
		k.m.sender.resize(k.m.sender.window / 2)
		k.m.sender.release(k) // so that it must fit in the window as that is now
		section.refreshSoon()
	}
}
