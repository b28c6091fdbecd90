package clientcore

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// A task of several steps is a chain of functions, each of which is given the next. None goes on once the task has
// ended.

// subtask returns a part of a task that can be ended by itself.
func (t *Task) subtask() *Task { return &Task{scope: scope{parent: &t.scope}, parent: t} }

func (t *Task) root() *Task {
	for t.parent != nil {
		t = t.parent
	}
	return t
}

// note keeps the latest reason why a task is not done.
func (t *Task) note(trouble error) {
	for ; t != nil; t = t.parent {
		t.trouble = trouble
	}
}

// steps runs the tasks of several steps.
type steps struct{ m *Machine }

// after goes on after a pause.
func (s steps) after(t *Task, pause time.Duration, then func()) {
	s.m.set(new(timer.Timer), &t.scope, max(pause, 0), then)
}

// within runs a subtask, and ends it with context.DeadlineExceeded unless it is done within a limit.
func (s steps) within(t *Task, limit time.Duration, run func(*Task, func(error)), then func(error)) {
	m := s.m
	sub, alarm := t.subtask(), new(timer.Timer)
	done := func(err error) {
		m.timers.Stop(alarm)
		m.end(&sub.scope)
		then(err)
	}
	m.set(alarm, &sub.scope, limit, func() { done(Mention(context.DeadlineExceeded, sub.trouble)) })
	run(sub, done)
}

// persist makes an attempt with one member after another, and goes on once one has succeeded.
func (s steps) persist(t *Task, attempt func(*member, func(error)), then func()) {
	s.m.section.retry(&t.scope, attempt, func(err error) {
		if t.note(err); err == nil {
			then()
		}
	})
}

// trial is what one member is asked to do for a task.
type trial struct {
	*Task
	with *member
	done func(error)
}

// try gives a member a limit for an attempt. The member is passed over even if the task ends first, so that a caller
// with little patience does not meet the same silent member each time.
func (s steps) try(t *Task, with *member, limit time.Duration, run func(trial), then func(error)) {
	answered := false
	s.within(t, limit, func(sub *Task, done func(error)) {
		sub.scope.blames = true
		run(trial{sub, with, func(err error) {
			answered = true
			done(err)
		}})
	}, func(err error) {
		if !answered {
			err = errSilent
		}
		then(err)
	})
}

// tryEach is persist with a limit for each member.
func (s steps) tryEach(t *Task, limit time.Duration, run func(trial), then func()) {
	s.persist(t, func(with *member, done func(error)) { s.try(t, with, limit, run, done) }, then)
}
