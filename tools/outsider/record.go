//go:build linux

package main

// The record, which tools/audit/judge defines and judges.

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Event is one line of the record.
type Event = judge.Event

var record struct {
	sync.Mutex
	w *bufio.Writer
}

func openRecord(path string) { record.w = bufio.NewWriterSize(must(os.Create(path)), 1<<20) }
func closeRecord() {
	record.Lock()
	defer record.Unlock()
	check(record.w.Flush())
	record.w = bufio.NewWriter(io.Discard)
}
func note(e Event) {
	record.Lock()
	defer record.Unlock()
	e.At = time.Now()
	_ = judge.Save(record.w, e) // closeRecord reports any error
}

// noteNetwork begins the record of the loaded network.
func noteNetwork() {
	note(Event{What: judge.Began, Count: 1, Network: &network.Network})
	note(Event{What: judge.Root, Bytes: spec.EncodeKey(network.first)})
}

// outcome is the event for something that the harness itself has checked.
func outcome(name string, ok bool, detail string) Event {
	if ok {
		return Event{What: judge.Passed, Detail: name}
	}
	return Event{What: judge.Wrong, Detail: name + ": " + detail}
}

func mailbox(address H) string { return fmt.Sprintf("%.8x", address) }

// notePosted names a message by its stream, since order is promised only within one.
func notePosted(m Message, howLong string) {
	label := judge.Label{From: fmt.Sprintf("%x", m.Stream.Nonce), To: mailbox(m.Stream.Recipient)}
	label.Number = int(m.After.Number) + 1
	note(Event{What: judge.Posted, Message: label, Bytes: m.Digested().Encode(), Detail: howLong})
}

func checkRecord(path string) bool {
	verdict := judge.Judge(must(judge.Load(path)))
	fmt.Println(verdict)
	return len(verdict.Broken()) == 0
}

// story prints the faults and the keys of a record in order, with the nodes by their hosts.
func story(events []Event) bool {
	graph, host := judge.Judge(events).Graph, map[H]string{}
	events = slices.DeleteFunc(events, func(e Event) bool {
		return !slices.Contains([]string{judge.Began, judge.Phase, judge.Outage, judge.Fault}, e.What)
	})
	for _, e := range events {
		if e.Bytes != nil {
			host[H(e.Bytes)] = strings.TrimSuffix(strings.TrimPrefix(e.Actor, "http://"), ":7421")
		} else if e.What == judge.Outage {
			events = append(events, Event{At: e.Since, What: judge.Outage, Detail: "begins"})
		}
	}
	for _, k := range graph.Keys {
		if len(k.Origins) == 0 {
			continue
		}
		made := fmt.Sprintf("%v makes %v:", graph.Steps[k.Origins[0]].Kind, k.Ref)
		for _, member := range k.Roster {
			made += " " + cmp.Or(host[member], "?")
		}
		events = append(events, Event{At: time.UnixMilli(int64(k.Birth)), What: made})
	}
	slices.SortStableFunc(events, byTime)
	for i, e := range events {
		if i == 0 || e.What != events[i-1].What || e.Detail != events[i-1].Detail {
			fmt.Printf("\n%7.2fs  %s %s", e.At.Sub(events[0].At).Seconds(), e.What, e.Detail)
		}
		if e.Bytes != nil {
			fmt.Print(" ", host[H(e.Bytes)])
		}
	}
	fmt.Println()
	return true
}

func byTime(a, b Event) int { return a.At.Compare(b.At) }
