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
	"github.com/lanternet/lanternet/internal/wire"
)

var (
	errTimeout    = errors.New("the call timed out")
	errUnexpected = fmt.Errorf("%w: the answer is of the wrong kind", wire.ErrMalformed)
)

// scope is to the machine's work what a context is to goroutines. When it ends, its calls are
// hung up, and nothing that waited in it, or in a scope under it, goes on. The nil scope never ends.
type scope struct {
	parent *scope
	ended  bool
	blames bool        // a member that leaves one of its calls unanswered is passed over
	calls  []*exchange // its own, and those of the scopes under it
	// failure is why a quorum read that began in it has had no answer of late. It says more than what the work waits for.
	failure error
}

func (sc *scope) over() bool {
	for ; sc != nil; sc = sc.parent {
		if sc.ended {
			return true
		}
	}
	return false
}

// cause returns the scope's failure, or else the trouble that its work has noted.
func (sc *scope) cause(trouble error) error {
	if sc == nil {
		return trouble
	}
	return cmp.Or(sc.failure, trouble)
}

func (m *Machine) end(sc *scope) {
	sc.ended = true
	for len(sc.calls) > 0 {
		m.hangUp(sc.calls[len(sc.calls)-1])
	}
	if len(m.ruleSendings) > 0 {
		m.soon(waiter{then: m.stopEndedRules})
	}
}

// waiter is how some work goes on, and with what outcome.
type waiter struct {
	scope *scope
	then  func(error)
	err   error
}

// soon has a waiter go on later in this turn. So no part is entered while it is half way through a change.
func (m *Machine) soon(w waiter) { m.runnable = append(m.runnable, w) }

// release has some waiters go on, all with the same outcome.
func (m *Machine) release(waiters []waiter, err error) {
	for _, w := range waiters {
		m.soon(waiter{w.scope, w.then, err})
	}
}

func (m *Machine) runWaiters() {
	for i := 0; i < len(m.runnable); i++ {
		if w := m.runnable[i]; !w.scope.over() {
			w.then(w.err)
		}
	}
	m.runnable = nil
}

// set starts a timer, or moves it.
func (m *Machine) set(t *timer.Timer, sc *scope, after time.Duration, run func()) {
	m.timers.Set(t, m.now.Add(after), func() {
		if !sc.over() {
			run()
		}
	})
}

// check has the driver verify something.
func (m *Machine) check(sc *scope, verify func() error, then func(error)) {
	m.effects.Checks = append(m.effects.Checks, &Check{verify, waiter{sc, then, errors.New("the check was never run")}})
}

// sync goes on once an identity's records are on disk.
func (m *Machine) sync(sc *scope, id *Identity, then func()) {
	w := waiter{scope: sc, then: func(error) { then() }}
	if id.Durable {
		m.effects.Syncs = append(m.effects.Syncs, &Sync{id, w})
	} else {
		m.soon(w)
	}
}

func (c *Check) apply(m *Machine) { m.soon(c.waiter) }

func (s *Sync) apply(m *Machine) { m.soon(s.waiter) }

// judge reports a node that has sent something that can never be valid. It returns the verdict.
func (m *Machine) judge(from *member, verdict error) error {
	if errors.Is(verdict, chain.ErrInvalid) {
		m.report(Judged{Node: from.Contact, Verdict: verdict})
	}
	return verdict
}

// exchange is a call that is open.
type exchange struct {
	id     call.ID
	to     *member
	began  time.Time // until its first answer, if that is timed
	scope  *scope
	single bool // it has one answer
	limit  timer.Timer
	hear   func(call.Event, error)
	// arriving, unless nil, is told of the bytes of an answer that is not whole yet.
	arriving func(bytes int)
}

// open starts a call. After each event, the hearer must resume it or hang up.
func (m *Machine) open(sc *scope, to *member, request call.Request, hear func(call.Event, error)) *exchange {
	m.lastCall++
	x := &exchange{id: m.lastCall, to: to, scope: sc, single: !Streams(request), hear: hear}
	m.calls[x.id] = x
	if _, sends := request.(call.Send); sends {
		m.section.idle = 0
	}
	if m.section.timesAnswer(to, request) {
		x.began, to.unanswered = m.now, cmp.Or(to.unanswered, m.now)
	}
	for ; sc != nil; sc = sc.parent {
		sc.calls = append(sc.calls, x)
	}
	m.effects.Calls = append(m.effects.Calls, Call{x.id, to.Contact, request})
	return x
}

// ask makes a call that has one answer, which must come within a limit.
func ask[E call.Event](m *Machine, sc *scope, to *member, request call.Request, limit time.Duration, then func(E, error)) {
	x := m.open(sc, to, request, func(event call.Event, err error) {
		answer, ok := event.(E)
		if err == nil && !ok {
			err = errUnexpected
		}
		then(answer, err)
	})
	m.set(&x.limit, sc, limit, func() {
		m.hangUp(x)
		x.hear(nil, errTimeout)
	})
}

func (in Answer) apply(m *Machine) {
	x := m.calls[in.Call]
	if x == nil {
		return
	}
	if !x.began.IsZero() {
		x.to.answered(m.now.Sub(x.began))
		x.began = time.Time{}
	}
	if x.single || in.Err != nil {
		m.forget(x)
	}
	x.hear(in.Event, in.Err)
}

func (m *Machine) resume(x *exchange) {
	if m.calls[x.id] != nil {
		m.effects.Resumes = append(m.effects.Resumes, x.id)
	}
}

func (m *Machine) hangUp(x *exchange) {
	if m.calls[x.id] != nil {
		if !x.to.silent(m.now) {
			x.to.unanswered = time.Time{} // it has had no time to answer
		}
		if x.scope != nil && x.scope.blames {
			x.to.fault(m.now, errSilent)
		}
		m.forget(x)
		m.effects.Hangups = append(m.effects.Hangups, x.id)
	}
}

func (m *Machine) forget(x *exchange) {
	delete(m.calls, x.id)
	m.timers.Stop(&x.limit)
	for sc := x.scope; sc != nil; sc = sc.parent {
		i := slices.Index(sc.calls, x)
		sc.calls = slices.Delete(sc.calls, i, i+1)
	}
}

// sectionsWord is trouble on which more than a third of the members agree.
type sectionsWord struct{ error }

// Mention adds the latest trouble to why a wait ended. If that is one node's word, it is not wrapped.
func Mention(err, trouble error) error {
	if word, ok := errors.AsType[sectionsWord](trouble); ok {
		return fmt.Errorf("%w: %w", err, word.error)
	}
	if trouble == nil {
		return err
	}
	return fmt.Errorf("%w (latest trouble: %s)", err, trouble.Error())
}
