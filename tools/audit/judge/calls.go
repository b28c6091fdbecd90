package judge

// This file judges what single nodes answered to Read calls.

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// calls is the Read calls of a record.
type calls struct {
	*Verdict
	reached map[cursor]uint64 // how far each call has come in each stream
	drains  map[int]*drain
	acked   map[spec.Stream]uint64
	found   map[*message]string // how a survivor served it in the end: Final if any did so, and else Salvage
}

type cursor struct {
	call   int
	stream spec.Stream
}

// drain is one reading of a mailbox at every node.
type drain struct {
	*Event
	recipient spec.Hash
	seen      spec.Seen
	served    map[*message][]int // the calls that brought it
	answers   []*Event           // CaughtUp
}

func newCalls(v *Verdict) *calls {
	c := &calls{v, map[cursor]uint64{}, map[int]*drain{}, map[spec.Stream]uint64{}, map[*message]string{}}
	each(v, Whole, Acked, (*spec.Decoder).Ack, func(_ *Event, a spec.Ack) {
		c.acked[a.Stream] = max(c.acked[a.Stream], a.Position.Number)
	})
	each(v, Whole, Draining, (*spec.Decoder).Hash, func(e *Event, recipient spec.Hash) {
		seen, _ := decode(v, Whole, e, e.Known, func(d *spec.Decoder) spec.Seen { return d.Seen(recipient) })
		c.drains[e.Drain] = &drain{Event: e, recipient: recipient, seen: seen, served: map[*message][]int{}}
	})
	return c
}

func (c *calls) take(e *Event) {
	if d := c.drains[e.Drain]; e.What == CaughtUp && d != nil {
		d.answers = append(d.answers, e)
	} else if e.What == Served && e.Run != nil {
		c.judgeRun(e)
	}
}

// claim returns the attestation of a run, and whether the run's messages are worth judging.
func (c *calls) claim(e *Event) (spec.Attestation, bool) {
	if all := e.Run.Messages; e.Detail == Salvage && len(all) > 0 { // It has none, and ends at its last message.
		last, ok := decode(c.Verdict, Authentic, e, all[len(all)-1], (*spec.Decoder).Message)
		claim := spec.Claim{Stream: last.Stream, Position: c.network.Position(last.Digested())}
		return spec.Attestation{Claim: claim}, ok
	}
	a, ok := decode(c.Verdict, Genuine, e, e.Run.Attestation, (*spec.Decoder).Attestation)
	if e.Unproved || e.Detail == Audit && c.Graph.Keys[a.Key.ID] == nil {
		c.counts["served with no proof of its key"]++ // Its order is judged all the same.
		return a, ok
	}
	return a, ok && c.attests(e, a, true)
}

func (c *calls) judgeRun(e *Event) {
	a, ok := c.claim(e)
	sent := string(a.Stream.Recipient[:]) == string(e.Bytes) && c.at(a.Stream, a.Position) != nil
	if !ok || !c.hold(Authentic, sent, e, "it served a run that was never sent to that recipient") {
		return
	}
	var reached spec.Position
	for _, b := range e.Run.Messages {
		letter, _ := spec.Decode(c.network, b, (*spec.Decoder).Message) // nobody has signed a malformed one
		m := c.source(e, letter.Digested())
		if m == nil || !c.hold(Authentic, m.stream == a.Stream, e, "it served %v in another stream's run", m) {
			return
		}
		c.judgeServed(e, m)
		reached = m.position
	}
	for _, b := range e.Run.Later {
		content, _ := decode(c.Verdict, Genuine, e, b, (*spec.Decoder).Hash)
		reached = c.network.Advance(a.Stream, reached, content)
	}
	c.hold(Genuine, len(e.Run.Messages) == 0 || reached == a.Position, e, "a run does not reach its attestation")
	messages := c.streams[a.Stream][:a.Position.Number]
	if !e.Unproved && e.Detail != Salvage && messages[0].told[Posted].Detail != UntilReceipt {
		for _, m := range messages {
			m.sighted = cmp.Or(m.sighted, e)
		}
	}
}

func (c *calls) judgeServed(e *Event, m *message) {
	here, number := cursor{e.Call, m.stream}, m.position.Number
	last := c.reached[here]
	if c.hold(Once, number != last, e, "it served %v twice in one call", m) {
		inOrder := number == last+1 || number > last && number <= c.done(e, m)+1
		c.hold(Ordered, inOrder, e, "it served %v after number %d", m, last)
	}
	c.reached[here] = number
	if e.Detail == Final && !e.Unproved || e.Detail == Salvage && c.found[m] == "" {
		c.found[m] = e.Detail
	}
	if d := c.drains[e.Drain]; d != nil {
		d.served[m] = append(d.served[m], e.Call)
	}
}

// done returns how much of a message's stream a call may skip, by the recipient's cursor or by its ack.
func (c *calls) done(e *Event, m *message) uint64 {
	done := uint64(c.readers[m.To].highest[m.From])
	if d := c.drains[e.Drain]; d != nil {
		done = d.seen[m.stream]
	}
	ack, err := spec.Decode(c.network, e.Run.Ack, (*spec.Decoder).Ack)
	if err == nil && ack.Stream == m.stream && c.network.Acknowledges(ack) {
		done = max(done, ack.Position.Number)
	}
	return done
}

func (c *calls) finish() {
	mailboxes := map[spec.Hash][]*message{}
	for s, messages := range c.streams {
		mailboxes[s.Recipient] = append(mailboxes[s.Recipient], messages...)
	}
	tested := false
	for _, d := range c.drains {
		var owed []*message
		for _, m := range mailboxes[d.recipient] {
			m.swept = m.swept || d.Detail == Final
			wanted := m.position.Number > max(c.acked[m.stream], d.seen[m.stream])
			if wanted && m.receipt != nil && m.told[Receipted].At.Before(d.At) {
				owed = append(owed, m)
			}
		}
		complete := c.Checked[Complete]
		c.judgeMembers(d, owed)
		tested = tested || d.Detail == Audit && len(owed) > 0 && c.Checked[Complete] > complete
	}
	maySalvage := slices.ContainsFunc(c.of[Ended], func(e *Event) bool { return e.Unproved })
	for _, m := range c.messages {
		e := m.delivery()
		if !m.swept || e == nil || m.position.Number <= c.acked[m.stream] {
			continue
		}
		if c.hold(Kept, c.found[m] != "", e, "%v was delivered, but no survivor serves it", m) {
			c.hold(Proved, c.found[m] == Final || maySalvage, e, "%v can only be salvaged", m)
		}
	}
	if all := c.of[Draining]; len(all) > 0 {
		c.hold(Whole, tested && c.Checked[Kept] > 0, all[0], "its drains had no mail to look for, or none was complete")
	}
}

// judgeMembers demands that a member which has caught up has what it signed for, and all that an earlier key did.
// A quorum of them under one key must have everything.
func (c *calls) judgeMembers(d *drain, owed []*message) {
	under := map[*spec.Key][]int{}
	for _, e := range d.answers {
		member, _ := decode(c.Verdict, Whole, e, e.Bytes, (*spec.Decoder).Hash)
		serving, _ := spec.Decode(c.network, e.Known, (*spec.Decoder).Ref) // it may serve under none
		if k := c.key(serving); k != nil && slices.Contains(k.Roster, member) && k.Live(milliseconds(e)) {
			under[k] = append(under[k], e.Call)
		}
		lacks := slices.DeleteFunc(d.lacks(owed, e.Call), func(m *message) bool {
			seat := slices.Index(c.key(m.receipt.Key).Roster, member)
			signed := seat >= 0 && m.receipt.Cert.Seats>>seat&1 == 1
			return !signed && serving.Generation <= m.receipt.Key.Generation
		})
		c.hold(CatchesUp, len(lacks) == 0, e, "it had caught up under %v without %v", serving, lacks)
	}
	for k, calls := range under {
		if len(calls) >= spec.Quorum(len(k.Roster)) {
			lacks := d.lacks(owed, calls...)
			c.hold(Complete, len(lacks) == 0, d.Event, "a quorum had caught up under %v without %v", k.Ref, lacks)
		}
	}
}

// lacks returns the messages that none of some calls has brought.
func (d *drain) lacks(owed []*message, calls ...int) []*message {
	return slices.DeleteFunc(slices.Clone(owed), func(m *message) bool {
		return slices.ContainsFunc(calls, func(call int) bool { return slices.Contains(d.served[m], call) })
	})
}
