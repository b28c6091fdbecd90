package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An identity's rules about senders are in its mailbox, where any of its programs may change them. A member may lag or
// lie, so a client takes only a quorum's word for a rule. See journal/rules-at-the-reader.md.

const (
	// ruleSpreadTime is how long members may differ about a rule, before the client goes on without their agreement.
	ruleSpreadTime = 3 * time.Second
	// allowanceTime is how long an answer to Allows also holds for the other letters that were in hand.
	allowanceTime = time.Second
)

var errUnruled = errors.New("too few members of the section say whether the sender is allowed")

// senderRules is what quorums have said of an identity's rules.
type senderRules struct {
	blocked    map[mail.Writer]bool // the senders that were when last asked about
	allowances map[mail.Stream]allowance
	changes    int // that the identity has made through this machine
}

// allowance is an answer to Allows.
type allowance struct {
	allowed bool
	asked   time.Time
	upTo    uint64 // the stream's last letter that was in hand then
	gone    uint64 // so far the stream had left the mailbox
}

// covers reports whether the answer is yes for a letter. It is no if the letter has left the mailbox, unless that was
// by this reader's own acknowledgement.
func (a allowance) covers(number uint64, own cursor) bool {
	return a.allowed && (number > a.gone || number <= own.acked.Number)
}

// ruleTally counts the members that give one standing to the senders of a question's streams.
type ruleTally struct {
	m        *Machine
	roster   quorum.Roster
	standing call.Standing
	streams  int
	words    map[quorum.PublicKey]*call.Word
	began    time.Time // when a quorum had first answered
}

func (m *Machine) newRuleTally(roster quorum.Roster, standing call.Standing, streams int) *ruleTally {
	return &ruleTally{m: m, roster: roster, standing: standing, streams: streams, words: map[quorum.PublicKey]*call.Word{}}
}

// add has had enough once a quorum agrees on each stream, or else after ruleSpreadTime.
func (t *ruleTally) add(from quorum.PublicKey, word *call.Word) bool {
	t.words[from] = word
	if len(t.words) < t.roster.Quorum() {
		return false
	}
	if t.began.IsZero() {
		t.began = t.m.now
	}
	for stream := range t.streams {
		if yes := t.count(stream); max(yes, len(t.words)-yes) < t.roster.Quorum() {
			return t.m.now.Sub(t.began) >= ruleSpreadTime
		}
	}
	return true
}

func (t *ruleTally) count(stream int) (members int) {
	for _, word := range t.words {
		if word.Standing(stream) == t.standing {
			members++
		}
	}
	return members
}

// acknowledged returns a number up to which an honest member says that the first stream has left the mailbox.
func (t *ruleTally) acknowledged() uint64 {
	numbers := make([]call.Number, t.roster.Witnesses())
	for _, word := range t.words {
		numbers = append(numbers, word.Acknowledged[:min(len(word.Acknowledged), 1)]...)
	}
	slices.Sort(numbers)
	return uint64(numbers[len(numbers)-t.roster.Witnesses()])
}

// ruleMailbox is mailboxFor for a task that changes the rules about a sender. Its identity's reading then need not
// find that out.
func (m *Machine) ruleMailbox(t *Task, id *Identity, sender quorum.PublicKey) mailbox {
	return mailbox{m, id, t, func(err error) {
		if in := id.inbox; in != nil {
			in.rules.allowances = nil
			in.rules.changes++
			if in.reader != nil && in.reader.hasOthers(map[mail.Writer]bool{mail.Writer(sender): true}, nil) {
				in.reader.startOver()
			}
		}
		m.finish(t, err)
	}}
}

// Allows is finished once Allowed says whether an identity has allowed the sender of a letter. That covers each rule
// which had its receipt, or was undone, before the letter arrived or allowanceTime before the question.
type Allows struct {
	Task     *Task
	Identity *Identity
	Stream   mail.Stream
	Number   uint64
	Allowed  *bool
}

func (a Allows) apply(m *Machine) {
	in := m.inboxOf(a.Identity)
	known := in.rules.allowances[a.Stream]
	if a.Number <= known.upTo && m.now.Sub(known.asked) < allowanceTime {
		*a.Allowed = known.covers(a.Number, in.cursors[a.Stream])
		m.finish(a.Task, nil)
		return
	}
	a.Task.trouble = errUnruled
	answer, changes := allowance{asked: m.now, upTo: in.inHand(a.Stream)}, in.rules.changes
	var said *ruleTally
	q := call.Question{Box: mail.Inbox, Streams: []mail.Stream{a.Stream}, Rules: true}
	m.quorumRead(&a.Task.scope, a.Identity, q, func(roster quorum.Roster) tally {
		said = m.newRuleTally(roster, call.AllowedSender, 1)
		return said.add
	}, func() {
		// If the members differ, an honest one's word will do: the rule is being made or undone, or some have no room for it.
		yes := said.count(0)
		answer.allowed = yes >= said.roster.Witnesses() && len(said.words)-yes < said.roster.Quorum()
		answer.gone = said.acknowledged()
		if changes == in.rules.changes {
			in.rules.remember(a.Stream, answer)
		}
		*a.Allowed = answer.covers(a.Number, in.cursors[a.Stream])
		m.finish(a.Task, nil)
	})
}

func (r *senderRules) remember(stream mail.Stream, answer allowance) {
	if r.allowances == nil || len(r.allowances) >= call.MaxMarks {
		r.allowances = map[mail.Stream]allowance{}
	}
	r.allowances[stream] = answer
}

// inHand returns the number of a stream's last letter that has arrived, whether or not it has been yielded.
func (in *inbox) inHand(stream mail.Stream) uint64 {
	if in.reader == nil {
		return in.cursors[stream].yielded.Number
	}
	number := in.reader.verifiedTo(stream).Number
	for _, n := range in.reader.news {
		if last := len(n.letters) - 1; last >= 0 && n.letters[last].Message.Stream == stream {
			number = max(number, n.letters[last].Position.Number)
		}
	}
	return number
}
