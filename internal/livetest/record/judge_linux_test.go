package record

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

type (
	event = judge.Event
	label = judge.Label // It also determines the message's payload.
)

// The kinds of event that the shipped programs can show.
const (
	posted, promised, receipted, unsent = judge.Posted, judge.Promised, judge.Receipted, judge.Unsent
	read, drained, peeked, reported     = judge.Read, judge.Drained, judge.Peeked, judge.Reported
	outage, down, restarted, abandoned  = judge.Outage, judge.Down, judge.Restarted, judge.Abandoned
	restored, rolledBack, wrong, note   = judge.Restored, judge.RolledBack, judge.Wrong, judge.Note
)

func (r *recorder) soFar() []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}

// judge saves the record, and fails the test if it breaks a rule. Promptness, unless zero, shortens the deadline.
func (r *recorder) judge(promptness time.Duration) {
	began, ended := event{What: judge.Began, At: r.began, Count: 1}, event{What: judge.Ended, Wait: promptness}
	r.log(ended)
	events := slices.Insert(r.soFar(), 0, began)
	file := must(os.Create(filepath.Join(r.dir, "record.jsonl")))
	defer file.Close()
	r.check(judge.Save(file, events...))
	verdict := judge.Judge(events)
	r.Log("\n", verdict)
	if len(verdict.Broken()) > 0 {
		r.Fail()
	}
}
