package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// What an event can be.
const (
	posted    = "posted"    // the application has handed the message over
	promised  = "promised"  // it was told that the message is accepted, or saved and not to be sent again
	receipted = "receipted" // it has a verified receipt; the wait for that counts if Since says when it began
	unsent    = "unsent"    // it was told that nothing was sent
	read      = "read"
	restarted = "restarted" // a reader was killed, and its disk is intact
	drained   = "drained"   // a drain that began at Since was complete
	peeked    = "peeked"    // likewise one with no state, in a mailbox of which nothing is acknowledged
	outage    = "outage"    // from Since, some section had no quorum, or only Machine was away
	wrong     = "wrong"     // an answer that is wrong by itself
	note      = "note"

	down       = "down"        // Machine has stopped, or lost power
	restored   = "restored"    // Machine has been put back to its backup of Since
	rolledBack = "rolled back" // so has every node
	reported   = "reported"    // a sender was told of that
	abandoned  = "abandoned"   // the run ends while the network waits for its operator
)

// An event's Actor is a sender, or a reader. A reader has its mailbox's name, and a further device adds "/N".
type event struct {
	At, Since time.Time `json:",omitzero"`
	Actor     string
	Machine   string `json:",omitempty"` // the actor's, if it has one of its own
	What      string
	Message   label   `json:",omitzero"`
	Found     []label `json:",omitempty"` // what was peeked at
	Following bool    `json:",omitempty"` // the reader waits for mail all the time, so its letters have a deadline
	Detail    string  `json:",omitempty"`
}

const (
	// beforeBackup and afterRestore widen a restore's span by how late the events around it may be noted.
	beforeBackup, afterRestore = 2 * time.Second, time.Second
	// beforeDown is how long after its machine's end a letter may still be noted.
	beforeDown = time.Second
)

// verdict is a record, held against the promises.
type verdict struct {
	began      time.Time
	of         map[string][]event         // by what they are
	told       map[string]map[label]event // the first of each kind for each message
	readers    map[string]*reading        // by actor
	complaints map[string][]string        // by kind
	unread     int                        // complaints of mail that a reader never had
	repeats    int                        // permitted ones
	longest    time.Duration
}

// reading is what one reader has had so far.
type reading struct {
	at      map[label]time.Time // when it last had each letter
	last    label
	unacked map[label]bool // each was its last letter before a kill, and so may come once more
	highest map[string]int // by sender
}

func newReading() *reading {
	return &reading{at: map[label]time.Time{}, unacked: map[label]bool{}, highest: map[string]int{}}
}

func mailboxOf(reader string) string {
	mailbox, _, _ := strings.Cut(reader, "/")
	return mailbox
}

func judge(events []event) *verdict {
	v := &verdict{
		of: map[string][]event{}, told: map[string]map[label]event{},
		readers: map[string]*reading{}, complaints: map[string][]string{},
	}
	for _, e := range events {
		v.index(e)
	}
	for _, e := range events {
		switch r := v.readers[e.Actor]; e.What {
		case wrong:
			v.complain(e, "%s", e.Detail)
		case restarted:
			r.unacked[r.last] = true
		case read:
			v.judgeLetter(r, e)
		case drained:
			v.judgeDrain(r, e)
		case peeked:
			v.judgePeek(e)
		}
	}
	for l, e := range v.told[receipted] {
		if e.Since.IsZero() {
			continue
		}
		wait := v.wait(e.Since, e)
		v.longest = max(v.longest, wait)
		if wait > deadline {
			v.complain(e, "P4: the receipt of %v took %.1f s with every section's quorum up", l, wait.Seconds())
		}
	}
	if len(v.of[abandoned]) == 0 {
		v.judgeUnread()
	}
	return v
}

func (v *verdict) index(e event) {
	if v.began.IsZero() {
		v.began = e.At
	}
	v.of[e.What] = append(v.of[e.What], e)
	if v.told[e.What] == nil {
		v.told[e.What] = map[label]event{}
	}
	if !v.was(e.What, e.Message) {
		v.told[e.What][e.Message] = e
	}
	for _, reader := range []string{e.Actor, e.Message.To} {
		if v.readers[reader] == nil {
			v.readers[reader] = newReading()
		}
	}
}

func (v *verdict) was(what string, l label) bool {
	_, ok := v.told[what][l]
	return ok
}

var digits = regexp.MustCompile(`[0-9.]+`)

func (v *verdict) complain(e event, format string, args ...any) {
	text, kind := fmt.Sprintf(format, args...), e.Actor+e.What+format
	if e.What == wrong {
		kind += digits.ReplaceAllString(text[:min(len(text), 100)], "")
	}
	text = fmt.Sprintf("at %.1f s, %s: %s", e.At.Sub(v.began).Seconds(), e.Actor, text)
	v.complaints[kind] = append(v.complaints[kind], text)
}

// wait is the time until an event. It starts again after each outage that began before the deadline was over.
func (v *verdict) wait(since time.Time, e event) time.Duration {
	for _, o := range v.of[outage] {
		met := o.Since.Before(e.At) && o.At.After(since) && o.Since.Sub(since) < deadline
		if met && (o.Machine == "" || o.Machine == e.Machine) {
			since = o.At
		}
	}
	return e.At.Sub(since)
}

func (restore event) undoes(e event) bool {
	return e.At.After(restore.Since.Add(-beforeBackup)) && e.At.Before(restore.At.Add(afterRestore))
}

// forgotten reports whether an event's machine was later put back to before it.
func (v *verdict) forgotten(e event) bool {
	return slices.ContainsFunc(v.of[restored], func(r event) bool { return r.Machine == e.Machine && r.undoes(e) })
}

// reportedLost reports whether every node was put back to before a promise, and the sender has been told of that.
func (v *verdict) reportedLost(promise event) bool {
	return slices.ContainsFunc(v.of[rolledBack], func(r event) bool {
		return r.undoes(promise) && slices.ContainsFunc(v.of[reported], func(report event) bool {
			return report.Actor == promise.Message.From && report.At.After(r.At)
		})
	})
}

func (v *verdict) judgeLetter(r *reading, e event) {
	l := e.Message
	before, again := r.at[l]
	wentDown := func(d event) bool {
		return d.Machine == e.Machine && d.At.After(before.Add(-beforeDown)) && d.At.Before(e.At)
	}
	switch {
	case !again:
		v.judgeNewLetter(r, e)
	case r.unacked[l], slices.ContainsFunc(v.of[down], wentDown):
		v.repeats++
	default:
		v.complain(e, "P3: %v was read twice", l)
	}
	r.at[l], r.unacked[l], r.last = e.At, false, l
}

func (v *verdict) judgeNewLetter(r *reading, e event) {
	l := e.Message
	switch {
	case v.was(unsent, l):
		v.complain(e, "%v was read, though its sender was told that it was not sent: %s", l, v.told[unsent][l].Detail)
	case !v.was(posted, l) || l.To != mailboxOf(e.Actor):
		v.complain(e, "P1: %v was read, and never sent to that reader", l)
	case l.Number <= r.highest[l.From] && !v.forgotten(v.told[posted][l]):
		v.complain(e, "P3: %v was read after number %d", l, r.highest[l.From])
	}
	r.highest[l.From] = max(r.highest[l.From], l.Number)
	if !e.Following || !v.was(receipted, l) {
		return
	}
	if wait := v.wait(v.told[receipted][l].At, e); wait > deadline {
		v.complain(e, "P4: %v was read %.1f s after its receipt", l, wait.Seconds())
	}
}

func (v *verdict) judgeDrain(r *reading, drain event) {
	var missing []label
	for l, e := range v.told[receipted] {
		due := l.To == mailboxOf(drain.Actor) && e.At.Before(drain.Since) && !v.reportedLost(e)
		if _, had := r.at[l]; due && !had {
			missing = append(missing, l)
		}
	}
	if len(missing) > 0 {
		v.complain(drain, "a complete drain lacks %d letters that had receipts: %v", len(missing), missing)
	}
}

func (v *verdict) judgePeek(peek event) {
	r := newReading()
	for _, l := range peek.Found {
		if _, again := r.at[l]; again {
			v.complain(peek, "P3: %v is in the mailbox twice", l)
			continue
		}
		v.judgeNewLetter(r, event{At: peek.At, Actor: peek.Actor, Message: l})
		r.at[l] = peek.At
	}
	v.judgeDrain(r, peek)
}

// judgeUnread demands that each reader has had all its mail, but for what a restored sender had only saved.
func (v *verdict) judgeUnread() {
	due := map[label]event{}
	for l, e := range v.told[promised] {
		if !v.forgotten(e) {
			due[l] = e
		}
	}
	for l, e := range v.told[receipted] {
		due[l] = e
	}
	for name, r := range v.readers {
		for l, e := range due {
			if _, had := r.at[l]; !had && l.To == mailboxOf(name) && !v.reportedLost(e) {
				v.unread++
				v.complain(e, "P3, P4: %v was %s, and never read by %s", l, e.What, name)
			}
		}
	}
}

func (v *verdict) summary() string {
	verified := 0
	for _, e := range v.of[note] {
		if e.Detail == "verified" {
			verified++
		}
	}
	return fmt.Sprintf("%d posted, %d with a receipt in hand, %d read, %d said to be unsent; %d starts of clients, "+
		"%d permitted repeats; %d receipt files verified, %d complete drains; "+
		"the longest wait with all quorums up was %.1f s",
		len(v.of[posted]), len(v.told[receipted]), len(v.told[read]), len(v.of[unsent]), len(v.of[restarted]),
		v.repeats, verified, len(v.of[drained])+len(v.of[peeked]), v.longest.Seconds())
}

func (r *recorder) soFar() []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}

// judge saves the record, and fails the test with one complaint of each kind.
func (r *recorder) judge() *verdict {
	events := r.soFar()
	file := must(os.Create(filepath.Join(r.dir, "record.jsonl")))
	defer file.Close()
	for _, e := range events {
		r.check(json.NewEncoder(file).Encode(e))
	}
	v := judge(events)
	r.Log(v.summary())
	for _, alike := range v.complaints {
		r.Errorf("%d like this: %.1500s", len(alike), alike[0])
	}
	return v
}
