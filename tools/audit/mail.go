package main

// This file follows section 8 of docs/protocol.md, and holds the mail against P1 and P3 to P5.

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	deadline = 30 * time.Second // of P4
	inbox    = 1                // as a claim's box
)

// message is a send, with the place in its stream that the audit has worked out for it.
type message struct {
	*sent
	position position
	turn     int // among all that its sender sent to its recipient
	reads    int
}

// number rebuilds every stream from its payloads' hashes, believing no position in the record.
func (a *audit) number() {
	turns := map[[2]hash]int{}
	for i := range a.Sent {
		s := &a.Sent[i]
		if !a.hold(answered, !s.Unsent, "%v was never sent: %s", s, s.Problem) {
			continue
		}
		var before position
		if earlier := a.streams[s.Stream]; len(earlier) > 0 {
			before = earlier[len(earlier)-1].position
		}
		pair := [2]hash{s.Stream.Sender, s.Stream.Recipient}
		turns[pair]++
		m := &message{sent: s, position: a.network.next(s.Stream, before, content(s.Payload, s.Salt)), turn: turns[pair]}
		a.streams[s.Stream], a.messages = append(a.streams[s.Stream], m), append(a.messages, m)
	}
}

// at returns the message that was sent at a position, if any was.
func (a *audit) at(s stream, p position) *message {
	if all := a.streams[s]; p.Number-1 < uint64(len(all)) && all[p.Number-1].position == p {
		return all[p.Number-1]
	}
	return nil
}

func (a *audit) checkAnswers() {
	for _, m := range a.messages {
		if m.Acceptance != nil {
			err := a.attests(m.Acceptance, m)
			if err == nil && m.Acceptance.Box == 0 && !m.Acceptance.Kept {
				err = errors.New("no quorum has said that it keeps the certificate")
			}
			a.hold(accepted, err == nil, "the acceptance of %v: %v", m, err)
		}
		if m.Receipt != nil {
			err := a.proves(m.Receipt, m)
			a.hold(genuine, err == nil, "the receipt for %v: %v", m, err)
		}
	}
}

// attests returns why an attestation does not cover a message.
func (a *audit) attests(t *attestation, m *message) error {
	owner := addressOf(m.Stream.Sender)
	if t.Box == inbox {
		owner = m.Stream.Recipient
	}
	switch k := a.lookUp(t.Key); {
	case t.Box > inbox || t.Stream != m.Stream || t.Position.Number < m.position.Number:
		return errors.New("it is about something else")
	case a.at(t.Stream, t.Position) == nil:
		return errors.New("the sender signed no such position")
	case k == nil:
		return fmt.Errorf("no chain leads to its key %v", t.Key)
	case !k.Prefix.contains(owner):
		return fmt.Errorf("section %s does not hold that box", k.Prefix)
	case !m.Started.Before(k.Birth.Add(a.Params.Lifetime)):
		return fmt.Errorf("its key %v had expired", t.Key)
	default:
		return a.certified(&t.Certificate, k, a.network.held(t), plain)
	}
}

// proves returns why a receipt is not good for a message.
func (a *audit) proves(r *receipt, m *message) error {
	reached := m.position
	for _, payload := range r.Later {
		reached = a.network.next(m.Stream, reached, payload)
	}
	if r.Message != m.position || reached != r.Attestation.Position || r.Attestation.Box != inbox {
		return errors.New("it does not lead from this message to an inbox's claim")
	}
	return a.attests(&r.Attestation, m)
}

// checkKeysInUse goes through each sender's receipts in the order in which they came.
func (a *audit) checkKeysInUse() {
	byTime := slices.SortedStableFunc(slices.Values(a.messages), func(m, n *message) int { return m.Delivered.Compare(n.Delivered) })
	learnt := map[hash]map[*key]time.Time{} // when each sender first had a receipt under each key
	for _, m := range byTime {
		if m.Receipt == nil || a.lookUp(m.Receipt.Attestation.Key) == nil {
			continue
		}
		k := a.lookUp(m.Receipt.Attestation.Key)
		if learnt[m.Stream.Sender] == nil {
			learnt[m.Stream.Sender] = map[*key]time.Time{}
		}
		known := learnt[m.Stream.Sender]
		counts := m.Delivered.Before(k.Birth.Add(a.Params.Lifetime)) && !k.Birth.After(m.Delivered.Add(a.Params.Skew))
		for newer, since := range known {
			if succeeds(newer, k) && later(since, newer.Birth.Add(a.Params.Grace)).Before(m.Started) {
				counts = false
			}
		}
		a.hold(live, counts, "the receipt for %v is under key %v, which did not count", m, m.Receipt.Attestation.Key)
		if since, ok := known[k]; !ok {
			known[k] = m.Delivered
		} else if since.Before(m.Started) {
			a.hold(onlyNew, m.Links == 0 || m.Links <= a.newer(k, m.Delivered), "%v brought %d links, though its sender had the key", m, m.Links)
		}
		a.counts["links sent to senders"] += m.Links
	}
}

func succeeds(newer, k *key) bool {
	return newer.Generation > k.Generation && newer.Prefix.overlaps(k.Prefix)
}

// newer counts the keys that had succeeded one by some time, and so may be news to whoever holds it.
func (a *audit) newer(k *key, by time.Time) (count int) {
	for _, other := range a.keys {
		if succeeds(other, k) && other.Birth.Before(by) {
			count++
		}
	}
	return count
}

// checkMailboxes compares what was read with what the senders' hosts say was sent.
func (a *audit) checkMailboxes() {
	for _, box := range a.Mailboxes {
		a.hold(kept, box.Problem == "", "the mail of %v could not be read: %s", box.Recipient, box.Problem)
		a.hold(kept, box.Incomplete == box.Stranded, "the drain of %v gave the wrong verdict on whether it was complete", box.Recipient)
		last := map[hash]int{}
		for _, l := range box.Read {
			m := a.source(&l, box.Recipient)
			if !a.hold(authentic, m != nil, "%v read a letter that %v never signed for it", box.Recipient, l.Sender) {
				continue
			}
			if m.reads++; a.hold(once, m.reads == 1, "%v was read again", m) {
				a.hold(ordered, m.turn > last[l.Sender], "%v was read after a later one", m)
				last[l.Sender] = max(last[l.Sender], m.turn)
			}
		}
	}
	for _, m := range a.messages {
		if m.Receipt != nil {
			a.hold(kept, m.reads > 0, "%v has a receipt, but was never read", m)
		}
		if m.Acceptance != nil {
			a.hold(neverDropped, m.reads > 0, "%v was accepted, but never read", m)
		}
	}
}

// source returns the message that a letter is, if its sender signed it for this recipient.
func (a *audit) source(l *letter, recipient hash) *message {
	s := l.Signed
	if s == nil || s.Stream.Sender != l.Sender || s.Stream.Recipient != recipient {
		return nil
	}
	p := a.network.next(s.Stream, s.After, content(l.Payload, s.Salt))
	if !verify(l.Sender, a.network.ranked(p, s.Rank), s.Signature) {
		return nil
	}
	return a.at(s.Stream, p)
}

// meets reports whether an outage struck a section that a stream's messages or receipts may pass.
func (o *outage) meets(s stream) bool {
	sender := addressOf(s.Sender)
	onTheWay := func(p prefix) bool { return relays(p, sender, s.Recipient) || relays(p, s.Recipient, sender) }
	return len(o.Struck) == 0 || slices.ContainsFunc(o.Struck, onTheWay)
}

// relays reports whether a section may lie on the way between two addresses. A hop puts right the first wrong bit
// and keeps the later ones. If the next section has more bits than the last, those are the destination's.
func relays(p prefix, from, to hash) bool {
	bits, source, target := p.bits(), bitsOf(from), bitsOf(to)
	for right := range len(bits) + 1 {
		for kept := right; kept <= len(bits); kept++ {
			if bits == target[:right]+source[right:kept]+target[kept:len(bits)] {
				return true
			}
		}
	}
	return false
}

// checkTimes gives a message 30 s without an outage on its way, from when it was due to be sent.
func (a *audit) checkTimes() {
	slices.SortFunc(a.Outages, func(o, p outage) int { return o.From.Compare(p.From) })
	for _, m := range a.messages {
		if !a.hold(answered, m.Receipt != nil, "%v has no receipt: %s", m, m.Problem) {
			continue
		}
		from, calm, longest := m.Scheduled, time.Duration(0), time.Duration(0)
		met := slices.DeleteFunc(slices.Clone(a.Outages), func(o outage) bool { return !o.meets(m.Stream) })
		for _, o := range append(met, outage{From: m.Delivered}) {
			if stretch := min(o.From.Sub(from), m.Delivered.Sub(from)); stretch > 0 {
				calm, longest = calm+stretch, max(longest, stretch)
			}
			from = later(from, o.To)
		}
		a.hold(inTime, longest <= deadline, "%v waited %v with no outage on its way", m, longest)
		if longest <= deadline && m.Delivered.Sub(m.Scheduled) > deadline {
			a.counts["messages that needed an outage's excuse"]++
		}
		a.waits, a.calmest = append(a.waits, m.Delivered.Sub(m.Scheduled)), max(a.calmest, calm)
		if !m.Accepted.IsZero() {
			a.held = max(a.held, m.Delivered.Sub(m.Accepted))
		}
	}
}

func later(s, t time.Time) time.Time {
	if t.After(s) {
		return t
	}
	return s
}
