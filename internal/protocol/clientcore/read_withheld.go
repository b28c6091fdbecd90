package clientcore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// WithheldError finishes a drain that is complete but for some streams. The section holds mail of those which it cannot
// tell from a forgery until their senders' sections answer. It is an ErrIncomplete.
type WithheldError struct {
	Streams []mail.Stream
}

func (e *WithheldError) Error() string {
	return fmt.Sprintf("the mailbox is drained but for %d stream(s), whose mail the section cannot yet tell from a forgery",
		len(e.Streams))
}

// Is reports whether the target is ErrIncomplete.
func (e *WithheldError) Is(target error) bool { return target == ErrIncomplete }

// withheld returns the streams that keep a drain from being complete, once a quorum under the section's key has served
// all else. A stream is complete if a quorum has not named it, so a hostile third alone has none named.
func (d *drainer) withheld() (streams []mail.Stream, known bool) {
	if len(d.named) == 0 {
		return nil, false
	}
	spare, naming := -d.m.section.key.Roster.Quorum(), map[mail.Stream]int{}
	for _, m := range d.m.section.members {
		if serving, done := d.done[m]; !done || serving != d.m.section.key.Ref {
			continue
		}
		spare++
		for _, stream := range d.named[m] {
			naming[stream]++
		}
	}
	maps.DeleteFunc(naming, func(_ mail.Stream, count int) bool { return count <= spare })
	return slices.SortedFunc(maps.Keys(naming), compareStreams), spare >= 0
}

// noteWithheld keeps a member's latest word on what it withholds.
func (d *drainer) noteWithheld(m *member, streams []mail.Stream) {
	delete(d.named, m)
	if len(streams) > 0 {
		d.named[m] = slices.Compact(slices.SortedFunc(slices.Values(streams), compareStreams))
	}
}

// passWithheld yields the parked letters of the senders of whom nothing is withheld, since the drain is complete for
// those. It reports whether another policy has taken over.
func (d *drainer) passWithheld() bool {
	streams, known := d.withheld()
	if known && len(streams) == 0 {
		d.finish()
		return true
	}
	waits := func(p *parked) bool {
		return slices.ContainsFunc(streams, func(s mail.Stream) bool { return s.Sender == p.stream.Sender })
	}
	if !known || len(slices.DeleteFunc(d.byRank(), waits)) == 0 {
		return false
	}
	d.stop()
	for _, p := range d.byRank() {
		if waits(p) {
			p.due = 0
		}
	}
	d.unchecked = false
	d.unpark(func(bool) { d.adopt(newDrainer(d.reader)) })
	return true
}

// stallError says why a drain that has stalled is not complete.
func (d *drainer) stallError() error {
	if streams, known := d.withheld(); known && d.listed() {
		return &WithheldError{streams}
	}
	if d.restores().needed() > 0 {
		return d.restoreError()
	}
	return Mention(ErrIncomplete, d.task.trouble)
}
