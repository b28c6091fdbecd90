package judge

// This file verifies the signed answers that senders got.

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// message is what became of one that was posted.
type message struct {
	Label
	told  map[string]*Event // the first of Posted, Promised, Receipted, Unsent and Forgotten
	phase *phase

	// These need signed bytes.
	stream   spec.Stream
	position spec.Position
	receipt  *spec.Attestation // that of told[Receipted], if it is genuine
	sighted  *Event            // a member has served it, which shows its delivery to a sender that has left
	swept    bool              // its mailbox was read at every node in the end, which judges it in place of its readers
}

func (v *Verdict) tell(e *Event, now *phase) {
	m := v.messages[e.Message]
	if m == nil {
		m = &message{Label: e.Message, told: map[string]*Event{}, phase: now}
		v.messages[e.Message], v.boxes[m.To] = m, append(v.boxes[m.To], m)
	}
	m.told[e.What] = cmp.Or(m.told[e.What], e)
}

func milliseconds(e *Event) uint64 { return uint64(e.At.UnixMilli()) }

// birth stands for the event in which a key was born.
func birth(milliseconds uint64) *Event { return &Event{At: time.UnixMilli(int64(milliseconds))} }

func (v *Verdict) judgeAnswers() {
	v.rebuildStreams()
	each(v, Genuine, Promised, (*spec.Decoder).Attestation, func(e *Event, a spec.Attestation) {
		m := v.messages[e.Message]
		covers := a.Stream == m.stream && a.Position.Number >= m.position.Number
		if v.hold(Genuine, covers, e, "the acceptance of %v is about another message", m) {
			v.answers(e, a)
		}
	})
	each(v, Genuine, Receipted, (*spec.Decoder).Receipt, func(e *Event, r spec.Receipt) {
		m := v.messages[e.Message]
		leads := r.Message == m.position && v.network.Leads(r)
		if v.hold(Genuine, leads, e, "the receipt of %v leads to no inbox's claim", m) && v.answers(e, r.Attestation) {
			m.receipt = cmp.Or(m.receipt, &r.Attestation)
		}
	})
	each(v, Genuine, Attested, (*spec.Decoder).Attestation, v.takeAttestation)
	v.judgeKeysInUse()
	v.judgeContests()
	for _, e := range v.of[Refused] {
		final := slices.Contains([]string{"CONFLICT", "SIGNATURE", "MALFORMED", "TOO_LARGE"}, e.Detail)
		v.hold(Taken, !final, e, "it refused honest mail with %s", e.Detail)
	}
}

// rebuildStreams works out every position from the payloads' hashes, and believes none in the record.
// It also compares the senders' account with any plan, so that no message can drop out of the record unnoticed.
func (v *Verdict) rebuildStreams() {
	surplus := map[[3]string]int{}
	each(v, Whole, Posted, (*spec.Decoder).Digested, func(e *Event, sent spec.Digested) {
		m, earlier := v.messages[e.Message], v.streams[sent.Stream]
		surplus[[3]string{m.From, m.To, string(sent.Payload)}]++
		if m.told[Unsent] != nil {
			return
		}
		sent.After = spec.Position{}
		if len(earlier) > 0 {
			sent.After = earlier[len(earlier)-1].position
		}
		m.stream, m.position, v.streams[sent.Stream] = sent.Stream, v.network.Position(sent), append(earlier, m)
	})
	plan := v.of[Planned]
	if len(plan) == 0 {
		return
	}
	for _, e := range plan {
		surplus[[3]string{e.Message.From, e.Message.To, string(e.Bytes)}]--
	}
	for m, count := range surplus {
		v.hold(Whole, count == 0, plan[0], "the sends and the plan differ by %d, from %s to %s", count, m[0], m[1])
	}
}

// at returns the message that was sent at a position, if any was.
func (v *Verdict) at(s spec.Stream, p spec.Position) *message {
	if all := v.streams[s]; p.Number-1 < uint64(len(all)) && all[p.Number-1].position == p {
		return all[p.Number-1]
	}
	return nil
}

// attests demands that an attestation is signed by the section that holds the box, under a key that was live.
func (v *Verdict) attests(e *Event, a spec.Attestation, reader bool) bool {
	k := v.key(a.Key)
	return v.hold(Genuine, k != nil && a.SignedBy(k, reader), e, "what was %s is not certified by %v", e.What, a.Key) &&
		v.hold(Current, k.Live(milliseconds(e)), e, "what was %s is under %v, which was not live", e.What, a.Key)
}

// answers demands that an attestation is a genuine acceptance or receipt of something that was sent.
func (v *Verdict) answers(e *Event, a spec.Attestation) bool {
	switch {
	case v.at(a.Stream, a.Position) == nil:
		return v.hold(Genuine, false, e, "what was %s names a position that nobody signed", e.What)
	case !a.Inbox && !a.Kept:
		return v.hold(Genuine, false, e, "an acceptance does not say that a quorum keeps the certificate")
	}
	return v.attests(e, a, false)
}

func (v *Verdict) takeAttestation(e *Event, a spec.Attestation) {
	if !v.answers(e, a) {
		return
	}
	for _, m := range v.streams[a.Stream][:a.Position.Number] {
		m.told[Promised] = cmp.Or(m.told[Promised], e)
		if a.Inbox && m.receipt == nil {
			m.told[Receipted], m.receipt = e, &a
		}
	}
}

// judgeKeysInUse goes through each sender's receipts in the order in which they came.
func (v *Verdict) judgeKeysInUse() {
	senders := map[spec.Hash][]*message{}
	for _, m := range v.messages {
		if m.receipt != nil {
			senders[m.stream.Sender] = append(senders[m.stream.Sender], m)
		}
	}
	for _, messages := range senders {
		slices.SortFunc(messages, func(m, n *message) int { return m.told[Receipted].At.Compare(n.told[Receipted].At) })
		learnt := map[*spec.Key]time.Time{} // when the sender first had a receipt under each key
		for _, m := range messages {
			k, e, posted := v.key(m.receipt.Key), m.told[Receipted], m.told[Posted]
			for newer, since := range learnt {
				if newer.Succeeds(k) && since.Before(posted.At) {
					inGrace := milliseconds(posted) <= newer.Birth+v.network.Grace
					v.hold(Current, inGrace, e, "the receipt of %v is under %v, which was past its grace", m, k.Ref)
				}
			}
			if since, ok := learnt[k]; !ok {
				learnt[k] = e.At
			} else if since.Before(posted.At) && e.What == Receipted {
				news := e.Count == 0 || e.Count <= v.successors(k, milliseconds(e))
				v.hold(OnlyNew, news, e, "%v brought %d links, though its sender had the key", m, e.Count)
			}
		}
	}
}

// successors counts the keys that had succeeded one by some time, and so may be news to whoever holds it.
func (v *Verdict) successors(k *spec.Key, by uint64) (count int) {
	for _, other := range v.Graph.Keys {
		if other.Succeeds(k) && other.Birth <= by {
			count++
		}
	}
	return count
}

func (v *Verdict) judgeContests() {
	type place struct {
		stream spec.Stream
		number uint64
	}
	winners := map[place]spec.Hash{}
	each(v, Genuine, Contested, (*spec.Decoder).Attestation, func(e *Event, a spec.Attestation) {
		if p := (place{a.Stream, a.Position.Number}); v.attests(e, a, false) && a.Inbox {
			winners[p] = cmp.Or(winners[p], a.Position.Hash)
			v.hold(OneContent, winners[p] == a.Position.Hash, e, "stream %x has rival receipts", a.Stream.Nonce)
		}
	})
}
