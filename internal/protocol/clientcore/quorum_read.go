package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A question goes to one member, which gathers the signed words of all. That one can only leave some out, or keep them back.
// So the first is the nearest, and any further ones are drawn at random, which liars cannot arrange to be.

const (
	// If the words are not enough, a quorum read asks again after leastReadPause, and then half as often each time.
	leastReadPause, mostReadPause = 50 * time.Millisecond, 2 * time.Second
	// Once the pause is longer than againPause, some members may be behind.
	againPause = 300 * time.Millisecond
	// A call is not given up for being slow, since its answer is the nearest to being done. It lasts
	// for questionTimeout, or after questionRenewal until all the other members have been called too.
	questionRenewal, questionTimeout = 15 * time.Second, 2 * time.Minute
	// At most maxRounds questions wait for an answer at once, and the others take turns.
	maxRounds = 64
)

// rounds is the places for those.
type rounds struct {
	most    int // zero for maxRounds
	open    int
	waiting []waiter // oldest first
}

// admitRounds gives the free places to those who wait for them.
func (m *Machine) admitRounds(r *rounds) {
	for len(r.waiting) > 0 && r.open < cmp.Or(r.most, maxRounds) {
		w := r.waiting[0]
		r.waiting[0], r.waiting = waiter{}, r.waiting[1:]
		if !w.scope.over() {
			r.open++
			w.then(nil)
		}
	}
}

// tally takes the words that members have signed while serving under one key, and says when they are enough.
// Any quorum of those shares an honest member with any other, and all that went before the key is in its root.
type tally func(from quorum.PublicKey, answer *call.Word) (enough bool)

// quorumRead asks the members a question, again and again. It starts a new tally under each key.
type quorumRead struct {
	m        *Machine
	identity *Identity
	scope    scope
	question call.Question
	newTally func(quorum.Roster) tally
	tally    tally
	heard    *hearing // also the words that came along with those which were enough
	then     func()
	outdated func() // unless nil, it ends the quorum read if a member refuses the question's device

	rounds *rounds // the machine's, unless its caller gives it others at once
	ranks  *Stream // its caller sets this at once if a message of that stream waits for the answer
	pause  time.Duration
	placed bool        // among the rounds, which it is until an answer comes
	alarm  timer.Timer // for calling further members
	latest time.Time   // when it last did
	late   int         // how often it has had to
	called []*member   // the latest last
	open   map[*member]*asking
}

// asking is one call, and the fetching of any new key that its answer names.
type asking struct {
	scope scope
	since time.Time
	near  bool // its member was chosen for being so
}

// quorumRead goes on once a tally is satisfied, unless sc ends first.
func (m *Machine) quorumRead(sc *scope, id *Identity, question call.Question, newTally func(quorum.Roster) tally, then func()) *quorumRead {
	question.Asker, question.Grant, question.Nonce = id.Secret.Public(), id.Grant, m.rand.Uint64()
	c := &quorumRead{
		m: m, identity: id, scope: scope{parent: sc}, question: question, newTally: newTally, then: then,
		pause: leastReadPause, open: map[*member]*asking{}, rounds: &m.rounds,
	}
	c.round()
	return c
}

func (c *quorumRead) round() {
	m := c.m
	m.section.whenReady(&c.scope, func(err error) {
		switch {
		case err != nil:
			c.retryAfter(0)
		case c.ranks != nil:
			m.sender.questions.waiting.add(c, c.ranks.destination(), m.now)
			m.sender.admitQuestions()
		default:
			c.enqueue()
		}
	})
}

// enqueue makes a call once there is a place among the rounds.
func (c *quorumRead) enqueue() {
	c.rounds.waiting = append(c.rounds.waiting, waiter{scope: &c.scope, then: func(error) {
		c.placed = true
		c.call(1)
	}})
	c.m.admitRounds(c.rounds)
}

// leave gives up its place.
func (c *quorumRead) leave() {
	if c.m.timers.Stop(&c.alarm); c.placed {
		c.placed = false
		c.rounds.open--
		c.m.sender.questions.forget(func(other *quorumRead) bool { return other == c })
		c.m.soon(waiter{then: func(error) {
			c.m.admitRounds(c.rounds)
			c.m.sender.admitQuestions()
		}})
	}
}

// retryAfter plans the next round. The pause is as long as the last answer took, so a slow section is asked more
// rarely. But a useless answer puts the next call off little further than silence would have.
func (c *quorumRead) retryAfter(took time.Duration) {
	if c.leave(); c.scope.over() {
		return
	}
	wait := max(c.pause, min(took, laterWait-c.m.now.Sub(c.latest)))
	if c.pause == mostReadPause {
		wait = max(wait, min(c.m.section.busyFor(), leastWait))
		c.m.section.refreshSoon() // the section may have moved on
	}
	c.roundAfter(c.m.jitter(wait))
	c.pause = min(2*c.pause, mostReadPause)
}

// roundAfter starts the next round after a pause. A long one ends early under a new key, since the answers may have been
// useless only because the last key was sealed.
func (c *quorumRead) roundAfter(wait time.Duration) {
	step := min(wait, mostReadPause)
	c.m.set(new(timer.Timer), &c.scope, step, func() {
		if step < wait && c.question.Key == c.m.section.key.Ref {
			c.roundAfter(wait - step)
		} else {
			c.round()
		}
	})
}

// overdue calls two more members, or one if over a third have open calls, since one of those is honest.
func (c *quorumRead) overdue() {
	if c.scope.over() {
		c.leave()
		return
	}
	if len(c.called) > 0 && len(c.heard.words) == 0 && c.scope.parent.cause(nil) == nil {
		c.noteOutcome(c.called[len(c.called)-1], errSilent)
	}
	if c.ranks != nil && !c.m.sender.questions.allowCall(c) {
		c.m.set(&c.alarm, nil, answerTime/4, c.overdue)
		return
	}
	switch c.late++; {
	case len(c.open) < c.m.section.witnesses():
		c.call(2)
	case c.m.section.busy() && !c.overtaken() && c.m.now.Sub(c.latest) < longestWait:
		c.m.set(&c.alarm, nil, laterWait, c.overdue)
	default:
		c.m.section.refreshSoon()
		c.call(1)
	}
}

// overtaken reports whether a call that began after all of this question's has had an answer.
// The question's own calls are then more likely lost or ignored than slow.
func (c *quorumRead) overtaken() bool { return c.m.sender.questions.answered.After(c.latest) }

// call puts the question to so many further members.
func (c *quorumRead) call(count int) {
	m, key := c.m, c.m.section.key
	first := c.question.Key != key.Ref
	if first {
		c.question.Key, c.tally = key.Ref, c.newTally(key.Roster)
		c.heard = &hearing{key.Roster, map[quorum.PublicKey]*call.Word{}}
		c.pause, c.late, c.called = leastReadPause, 0, nil
	}
	c.question.Again, c.latest = c.pause > againPause, m.now
	request := call.Marks{Question: c.question, Signature: m.network.Sign(c.identity.Secret, c.question.Digest(m.network))}
	timeout := min(answerTime*time.Duration(1+c.late), laterWait)
	if c.question.ChecksRank() && c.late == 0 { // it is part of a send, and waits as that does
		timeout = min(m.section.accepting.overdue(), answerTime)
	}
	for range count {
		to := m.section.best(func(to *member) bool {
			return slices.Contains(c.called, to) || !first && m.sender.questions.waitFor(to)
		})
		near := first || c.question.ChecksRank() && len(c.called) < nearCalls
		if !near || to == nil {
			to = c.draw()
		}
		if to != nil {
			c.ask(request, key.Roster, to, near)
		}
		first = false
	}
	if bytes := len(request.Streams)*markBytes + len(request.Acks)*call.AckBytes; bytes >= smallCall {
		timeout += LineTime(count * bytes) // a copy for a further member would only slow these
	}
	m.set(&c.alarm, nil, timeout, c.overdue)
}

// draw picks a member, if any is due. All have a turn before any has another, the demoted last, and they then keep that
// order. Even one with an open call has, once that is old: it may have lost power unnoticed, while liars keep
// answering.
func (c *quorumRead) draw() *member {
	due := slices.DeleteFunc(slices.Clone(c.m.section.members), func(m *member) bool {
		return c.open[m] != nil && c.m.now.Sub(c.open[m].since) < questionRenewal
	})
	fresh := slices.DeleteFunc(slices.Clone(due), func(m *member) bool { return slices.Contains(c.called, m) })
	sound := slices.DeleteFunc(slices.Clone(fresh), func(m *member) bool { return m.demoted(c.m.now) || c.m.sender.questions.waitFor(m) })
	for _, some := range [][]*member{sound, fresh} {
		if len(some) > 0 {
			return some[c.m.rand.IntN(len(some))]
		}
	}
	if i := slices.IndexFunc(c.called, func(m *member) bool { return slices.Contains(due, m) }); i >= 0 {
		return c.called[i]
	}
	return nil
}

func (c *quorumRead) ask(request call.Marks, roster quorum.Roster, to *member, near bool) {
	m := c.m
	if old := c.open[to]; old != nil {
		m.end(&old.scope)
	}
	a := &asking{scope: scope{parent: &c.scope}, since: m.now, near: near}
	c.open[to], c.called = a, append(slices.DeleteFunc(c.called, func(m *member) bool { return m == to }), to)
	ask(m, &a.scope, to, request, questionTimeout, func(marked call.Marked, err error) {
		delete(c.open, to)
		if q := &m.sender.questions; err == nil {
			q.answered = timer.Later(q.answered, a.since)
		}
		c.noteOutcome(to, err)
		took := m.now.Sub(a.since)
		switch {
		case errors.Is(err, mail.ErrOverloaded):
			took = overloadBackoff * c.pause
		case refusesDevice(err) && c.outdated != nil:
			m.section.fault(to, err)
			c.then = c.outdated
			c.finish(to, answerTime)
			return
		case err != nil:
			m.section.fault(to, err)
			took = 0
		case request.Key == c.question.Key && c.count(&request, roster, to, &marked):
			c.finish(to, took)
			return
		}
		if c.placed {
			c.retryAfter(took)
		}
	})
}

// noteOutcome tells the caller's scope how the latest call has ended.
func (c *quorumRead) noteOutcome(to *member, err error) {
	if err != nil {
		err = fmt.Errorf("%s: %w", to.API, err)
	}
	if caller := c.scope.parent; caller != nil {
		caller.failure = err
	}
}

// count gives the tally each member's word that is signed, and reports whether that has had enough.
func (c *quorumRead) count(request *call.Marks, roster quorum.Roster, via *member, marked *call.Marked) bool {
	m, asked := c.m, request.Asked(c.m.network)
	var signed []quorum.Signed
	var words []*call.Word
	var seats quorum.Seats
	for i := range marked.Answers {
		answer := &marked.Answers[i]
		digest := answer.Digest(m.network, asked)
		for _, signer := range answer.Signers {
			if seat := roster.Seat(signer.Key); seat >= 0 && !seats.Has(seat) {
				seats, words = seats.With(seat), append(words, &answer.Word)
				signed = append(signed, quorum.Signed{Key: signer.Key, Digest: digest, Signature: signer.Signature})
			}
		}
	}
	if !m.network.AllSigned(signed) { // an honest member passes on none that it has not checked
		m.section.demote(via, errForgedWord)
		return false
	}
	for i, word := range words {
		if word.Serving == request.Key {
			c.heard.words[signed[i].Key] = word
		}
	}
	var ahead []*member
	for i, word := range words {
		if word.Serving == request.Key && c.tally(signed[i].Key, word) {
			return true
		}
		if from := m.section.member(signed[i].Key); from != nil && word.Serving.Generation > m.section.key.Generation && c.open[from] == nil {
			ahead = append(ahead, from)
		}
	}
	if len(ahead) > 0 { // one is asked to prove that, since others might keep the key back
		// A long chain may take its time.
		from, fetching := ahead[m.rand.IntN(len(ahead))], &asking{since: m.now.Add(questionTimeout)}
		c.open[from] = fetching
		m.trust.fetch(&c.scope, from, m.trust.home, new(Cost), func(error) {
			if c.open[from] == fetching {
				delete(c.open, from)
			}
		})
	}
	return false
}

var errForgedWord = fmt.Errorf("%w: it has passed on a statement that its member did not sign", chain.ErrInvalid)

// finish ends a quorum read. If a member has served promptly while nearer ones were silent, those were at fault.
func (c *quorumRead) finish(server *member, took time.Duration) {
	for _, m := range c.called[:max(slices.Index(c.called, server), 0)] {
		if a := c.open[m]; a != nil && a.near && c.late > 0 && took < answerTime {
			c.m.section.demote(m, errSilent)
		}
	}
	c.m.end(&c.scope)
	c.leave()
	c.then()
}
