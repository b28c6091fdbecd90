package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/timer"
)

const (
	// hedgeTime is how long one node has to prove the section before the next is asked too. It grows with those that have yet to answer.
	hedgeTime = 400 * time.Millisecond
	// refreshGap spaces the refreshes that faults set off.
	refreshGap = 500 * time.Millisecond
	// While the section is asking to merge, so many of the sibling's members are asked too, at most once in acrossGap.
	across    = 3
	acrossGap = 2 * time.Second
	// opinionGap spares the anchors when a section is down, and its clients meet nothing but faults.
	opinionGap = 15 * time.Second
)

// ErrUnreachable says that no node led to the client's section.
var ErrUnreachable = errors.New("no node answers with this identity's section")

// race is a refresh: it learns the section's newest key and its census, from whichever node proves them first.
type race struct {
	s       *section
	scope   scope
	untried []*member
	failed  []*member
	open    []*member
	hedge   timer.Timer
	failure error
	waiters []waiter
	// routine says that the race only follows up a check of the key that timed out. It then asks one node at a time.
	routine bool
	// slow have timed out in a routine race. They are demoted only if another node then answers promptly. Otherwise
	// every idle client of an overloaded section would lose its near member, and ping all the others.
	slow []*member
}

// refresh starts a race, or joins the one that is under way.
func (s *section) refresh(sc *scope, then func(error)) {
	w := waiter{scope: sc, then: then}
	running := s.race != nil
	if !running {
		s.race = newRace(s)
	}
	r := s.race
	r.waiters = append(r.waiters, w)
	if !running || r.routine {
		r.routine = false
		r.askNext()
	}
}

func newRace(s *section) *race {
	return &race{s: s, untried: s.sources(), failure: errors.New("the network file names no API")}
}

// refreshSoon refreshes in the background, unless that was done just now, or the section is busy. About one that
// is stalled it asks only an anchor.
func (s *section) refreshSoon() {
	switch {
	case s.busy():
	case s.stalled():
		s.secondOpinion()
	default:
		s.refreshUnless(refreshGap)
	}
}

func (s *section) refreshUnless(within time.Duration) {
	s.secondOpinion()
	if s.m.now.Sub(s.refreshed) > within {
		s.refreshed = s.m.now
		s.refresh(nil, func(error) {})
	}
}

// checkKey is the refresh for which nobody waits. It asks the best member alone, and starts a race only if that fails.
// A race would turn to the seeds whenever the section is slow, and they must route what a member answers at once.
func (s *section) checkKey() {
	if s.race != nil && s.race.routine {
		s.secondOpinion()
		return
	}
	best := s.best(nil)
	if best == nil || !s.known() || s.race != nil {
		s.refreshUnless(refreshGap)
		return
	}
	s.secondOpinion()
	s.m.trust.fetch(nil, best, s.m.trust.home, new(Cost), func(err error) {
		if err == nil && s.current() || errors.Is(err, errTimeout) && s.busy() {
			return
		}
		if errors.Is(err, errTimeout) && s.race == nil {
			s.race = newRace(s)
			s.race.startRoutine(best)
			return
		}
		if err != nil {
			s.demote(best, err)
		}
		s.refreshUnless(refreshGap)
	})
}

// startRoutine asks the other nodes, after a member has let a check of the key time out.
func (r *race) startRoutine(slow *member) {
	r.routine, r.slow = true, []*member{slow}
	r.untried = append(slices.DeleteFunc(r.untried, func(m *member) bool { return m == slow }), slow)
	r.askNext()
}

// secondOpinion asks an anchor about the section while too few members work for one of them to be honest.
// The rest may have moved, and those that answer may be keeping that back.
func (s *section) secondOpinion() {
	if s.busy() {
		return // its members are there, however slow
	}
	if len(s.anchors) == 0 || len(s.members) == 0 || s.m.now.Sub(s.consulted) < opinionGap {
		return
	}
	working := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.strikes > 0 })
	if len(working) < s.witnesses() || s.stalled() {
		s.consulted = s.m.now
		s.m.trust.fetch(nil, s.anchors[s.m.rand.IntN(len(s.anchors))], s.m.trust.home, new(Cost), func(error) {})
	}
}

// sources lists whom to ask: the best members, then the seeds in case all members have gone, then the rest.
func (s *section) sources() []*member {
	ranked := s.byRank(s.members)
	best := min(len(ranked), 3)
	return slices.Concat(ranked[:best], s.byRank(slices.Concat(s.seeds, s.anchors)), ranked[best:])
}

// lookAcross asks some of the sibling's members about a section that has asked to merge. If that has yielded and is then
// cut off, its members go on proving a live key, and cannot know that the sibling has absorbed it.
func (s *section) lookAcross(apis []string) {
	m := s.m
	if len(apis) == 0 || !m.trust.head().Asking() || m.now.Sub(s.looked) < acrossGap {
		return
	}
	s.looked = m.now
	first := m.rand.IntN(len(apis))
	for i := range min(across, len(apis)) {
		from := newMember(chain.Contact{API: apis[(first+i)%len(apis)]})
		m.trust.fetch(nil, from, m.trust.home, new(Cost), func(error) {})
	}
}

func (r *race) askNext() {
	if len(r.untried) == 0 {
		if len(r.open) == 0 {
			r.finish(r.unreachable())
		} else if len(r.failed) > 0 {
			r.s.m.set(&r.hedge, &r.scope, PageTime+time.Second, r.askAgain)
		}
		return
	}
	m, from := r.s.m, r.untried[0]
	r.untried, r.open = r.untried[1:], append(r.open, from)
	m.set(&r.hedge, &r.scope, r.hedgeAfter(), func() {
		if r.s.stalled() && r.s.m.trust.live(r.s.key) {
			r.untried = slices.DeleteFunc(r.untried, r.s.has)
		}
		if !r.spares() {
			r.askNext()
		}
	})
	asked := m.now
	m.trust.fetch(&r.scope, from, m.trust.home, new(Cost), func(err error) { r.fetched(from, m.now.Sub(asked), err) })
}

// hedgeAfter returns how long the node that was asked last has to itself.
func (r *race) hedgeAfter() time.Duration {
	if r.routine {
		return PageTime + time.Second
	}
	return hedgeTime * time.Duration(1+len(r.open)/2)
}

// spares reports whether to ask no further node for being slow: the section is busy, and the client's key will do.
func (r *race) spares() bool { return r.s.busy() && r.s.current() && r.s.m.trust.live(r.s.key) }

// unreachable says why the race has failed. That the clock is unconfirmed is the client's own finding, and no node's word.
func (r *race) unreachable() error {
	failure := r.s.m.trust.explain(r.failure)
	if errors.Is(failure, ErrUntimed) {
		return fmt.Errorf("%w: %w", ErrUnreachable, failure)
	}
	return Mention(ErrUnreachable, failure)
}

// askAgain gives those that failed another turn, while a node that outlasts a page's time keeps the race open.
func (r *race) askAgain() {
	r.untried, r.failed = r.failed, nil
	r.askNext()
}

func (r *race) fetched(from *member, took time.Duration, err error) {
	spared := errors.Is(err, errTimeout) && r.spares()
	r.open = slices.DeleteFunc(r.open, func(m *member) bool { return m == from })
	switch {
	case spared:
		r.finish(nil)
		return
	case err != nil:
		r.blame(from, err)
		if !r.s.m.trust.untimed || !errors.Is(r.failure, ErrUntimed) { // that says more than an anchor's silence, which comes later
			r.failure = fmt.Errorf("%s: %w", from.API, err)
		}
	case !r.s.current():
		r.failure = fmt.Errorf("%s: it gave no list of the section's present members", from.API)
	default:
		if took < answerTime {
			for _, m := range r.slow {
				r.s.demote(m, errTimeout)
			}
		}
		r.finish(nil)
		return
	}
	r.failed = append(r.failed, from)
	r.askNext()
}

// blame demotes a node that has failed, or notes it as slow.
func (r *race) blame(from *member, err error) {
	if r.routine && errors.Is(err, errTimeout) {
		r.slow = append(r.slow, from)
	} else {
		r.s.demote(from, err)
	}
}

func (r *race) finish(err error) {
	m := r.s.m
	r.s.race = nil
	m.timers.Stop(&r.hedge)
	m.end(&r.scope)
	m.release(r.waiters, err)
}
