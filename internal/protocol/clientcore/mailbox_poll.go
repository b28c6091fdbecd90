package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A listing is unsigned, and may have thousands of pages. So no member can gather the others', as in a quorum read,
// and the client asks each member itself.

const (
	// maxListedPages bounds a listing, since a hostile member could go on for ever. It holds two million streams.
	maxListedPages = 1 << 12
	// pollPause is the time between the rounds of a poll.
	pollPause = time.Second
)

var (
	errFewListings = errors.New("too few members of the section have answered")
	errRemoved     = fmt.Errorf("%w: %w", ErrUnlisted, mail.ErrRemoved)
	errDisagree    = errors.New("they do not agree")
)

// pollStep lists one member's mailbox, and says whether the listings under the key are now enough.
type pollStep func(l *lister, done func(enough bool, err error))

// poll takes a step at all the members of the client's section, again and again until the results under one key are
// enough. A round has a limit, or hostile members could keep it open while an honest one that failed is not asked
// again. A step outlasts its round, since a listing may be long. The limit doubles, so that repeats leave the line
// to such steps.
type poll struct {
	mailbox
	newStep func(quorum.Roster) pollStep
	then    func()
	limit   time.Duration
	alarm   timer.Timer // runs while a round does
	failure error       // the latest of a member

	// These are for one key.
	key     chain.Trusted
	steps   *Task
	step    pollStep
	running map[quorum.PublicKey]bool
	removed map[quorum.PublicKey]bool // those that say that the identity's device has been removed
	pages   map[quorum.PublicKey]int  // the most pages and batches that each member has come in one step
}

func (b mailbox) poll(newStep func(quorum.Roster) pollStep, then func()) {
	b.task = b.task.subtask()
	p := &poll{mailbox: b, newStep: newStep, then: then, limit: 2 * PageTime}
	p.findMembers()
}

func (p *poll) findMembers() { p.m.finder.findMembers(p.task, p.identity.address(), p.round) }

// round starts a step at each member that has none. Until its limit it hears all the members out, since the last
// may be the one to show that the section has changed.
func (p *poll) round(found Members) {
	if p.steps == nil || found.Key.Ref != p.key.Ref {
		if p.steps != nil {
			p.m.end(&p.steps.scope)
		}
		p.key, p.steps, p.step = found.Key, p.task.subtask(), p.newStep(found.Key.Roster)
		p.running, p.pages = map[quorum.PublicKey]bool{}, map[quorum.PublicKey]int{}
		p.removed = map[quorum.PublicKey]bool{}
	}
	p.failure = errDisagree
	p.task.note(errFewListings)
	p.m.set(&p.alarm, &p.task.scope, p.limit, func() {
		p.limit *= 2
		p.m.steps.after(p.task, pollPause, p.findMembers)
	})
	for _, node := range found.Census.Members {
		if !p.running[node.Key] {
			p.running[node.Key] = true
			l := &lister{poll: p, scope: &p.steps.scope, member: newMember(node.Contact)}
			p.step(l, func(enough bool, err error) { p.stepEnded(node.Key, enough, err) })
		}
	}
}

func (p *poll) stepEnded(at quorum.PublicKey, enough bool, err error) {
	delete(p.running, at)
	if err != nil {
		p.failure = err
	}
	if errors.Is(err, mail.ErrRemoved) && !p.identity.Grant.IsZero() {
		p.removed[at] = true
	}
	switch {
	case len(p.removed) >= p.key.Roster.Witnesses():
		p.m.timers.Stop(&p.alarm)
		p.m.end(&p.task.scope)
		p.end(errRemoved)
	case enough:
		p.m.timers.Stop(&p.alarm)
		p.m.end(&p.task.scope)
		p.task.note(nil)
		p.then()
	case len(p.running) == 0 && p.alarm.Running():
		p.m.timers.Stop(&p.alarm)
		p.task.note(fmt.Errorf("too few members of the section agree: %w", p.failure))
		p.m.steps.after(p.task, pollPause, p.findMembers)
	}
}

// advance notes that a member has come so many pages and batches. That is progress if it is new for the member, and
// an honest member has come nearly as far. So neither repeats nor a listing without end can keep a caller waiting.
func (p *poll) advance(member quorum.PublicKey, pages int) {
	if pages <= p.pages[member] {
		return
	}
	p.pages[member] = pages
	near := 0
	for _, others := range p.pages {
		if others >= pages-1 {
			near++
		}
	}
	if root := p.task.root(); near >= p.key.Roster.Witnesses() && root.Owner != nil {
		p.m.report(Progressed{root, 0})
	}
}

// byQuorum makes a step that is enough once it has succeeded at a quorum.
func byQuorum(step func(*lister, func(error))) func(quorum.Roster) pollStep {
	return func(roster quorum.Roster) pollStep {
		through := map[quorum.PublicKey]bool{}
		return func(l *lister, done func(bool, error)) {
			step(l, func(err error) {
				if err == nil {
					through[l.member.Key] = true
				}
				done(len(through) >= roster.Quorum(), err)
			})
		}
	}
}

// lister is one step at one member.
type lister struct {
	poll   *poll
	scope  *scope
	member *member
	passed int // pages and batches
}

// pageReader runs beside the turns, and returns what the member is to be given before its next page.
type pageReader func([]call.Unread) ([]mail.Ack, error)

func (l *lister) advance() {
	l.passed++
	l.poll.advance(l.member.Key, l.passed)
}

// list reads the pages of the member's listing, if it serves under the poll's key. Only a quorum of those shows that
// there is no later key, with other mail.
func (l *lister) list(request call.List, read pageReader, done func(error)) {
	pages := 0
	var take func(call.Listed, error)
	take = func(page call.Listed, err error) {
		if pages++; err != nil {
			done(err)
			return
		}
		l.readPage(&page, read, func(err error) {
			switch request.After = page.Next; {
			case err != nil || page.Next == (address.Address{}):
				done(err)
			case pages == maxListedPages:
				done(errors.New("its listing has no end"))
			default:
				l.fetchInTurn(request, take)
			}
		})
	}
	l.fetch(request, PageTime+LineTime(call.ListedBytes), take) // the first page is small, and waits for no turn
}

func (l *lister) fetch(request call.List, limit time.Duration, then func(call.Listed, error)) {
	m := l.poll.m
	request.Pass = m.pass(l.poll.identity, l.member.Key)
	ask(m, l.scope, l.member, request, limit, then)
}

func (l *lister) fetchInTurn(request call.List, then func(call.Listed, error)) {
	m := l.poll.m
	m.lanes.down.carry(m, l.scope, call.ListedBytes, func(limit time.Duration, ended func(int, error)) {
		l.fetch(request, limit, func(page call.Listed, err error) {
			bytes := 0
			for i := range page.Boxes {
				bytes += call.ListedSize(page.Boxes[i].Stream)
			}
			ended(bytes, err)
			then(page, err)
		})
	})
}

func (l *lister) readPage(page *call.Listed, read pageReader, then func(error)) {
	m, key, owner := l.poll.m, l.poll.key.Ref, l.poll.identity.address()
	if page.Serving != key {
		refuse := func(call.Proved, error) { then(errors.New("it serves under another key")) }
		if page.Serving.Generation > key.Generation { // it is asked to prove that, since others might keep the key back
			m.finder.catchUp(l.scope, l.member, owner, refuse)
		} else {
			refuse(call.Proved{}, nil)
		}
		return
	}
	if slices.ContainsFunc(page.Boxes, func(u call.Unread) bool { return u.Stream.Recipient != owner }) {
		then(errors.New("it lists another's mail"))
		return
	}
	l.advance()
	var acks []mail.Ack
	m.check(l.scope, func() (err error) {
		acks, err = read(page.Boxes)
		return err
	}, func(err error) { l.acknowledge(acks, err, then) })
}

// acknowledge gives the member some acknowledgements in batches, until there is an error.
func (l *lister) acknowledge(acks []mail.Ack, err error, then func(error)) {
	if len(acks) == 0 || err != nil {
		then(err)
		return
	}
	m, some := l.poll.m, acks[:min(len(acks), call.AcksAtOnce)]
	bytes := len(some) * call.AckBytes
	m.lanes.up.carry(m, l.scope, bytes, func(limit time.Duration, ended func(int, error)) {
		ask(m, l.scope, l.member, call.Acknowledge{Acks: some}, limit, func(_ call.Done, err error) {
			if ended(bytes, err); err == nil {
				l.advance()
			}
			l.acknowledge(acks[len(some):], err, then)
		})
	})
}
