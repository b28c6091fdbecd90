package judge

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// atTheOutsider are planted in a record of tools/outsider. To make another:
//
//	KEEP=. one.sh PROGRAM -nodes 4 -founders 4 -seed 2 -rate 6 -abandon 0.2 -renewal 8s -phases forget:1:old:kill:2
var atTheOutsider = map[string]planted{
	"nothing": breaks(func(*record) {}),

	"a forged answer": breaks(func(r *record) { r.addFlipped(Attested, -40) }, Genuine),
	"a forged run": breaks(func(r *record) {
		run := r.lastRun()
		run.Attestation = flip(run.Attestation, -40)
	}, Genuine, CatchesUp),
	"a run that is cut short": breaks(editRun(func(m [][]byte) [][]byte { return m[:1] }), Genuine, CatchesUp),
	"an altered payload": breaks(editRun(func(m [][]byte) [][]byte {
		return append(m, flip(m[1], -66))
	}), Authentic),
	"a message served twice": breaks(editRun(func(m [][]byte) [][]byte { return slices.Insert(m, 1, m[0]) }), Once),
	"two messages swapped": breaks(editRun(func(m [][]byte) [][]byte {
		m[0], m[1] = m[1], m[0]
		return m
	}), Ordered),
	"a message skipped":           breaks(editRun(func(m [][]byte) [][]byte { return m[1:] }), Ordered, CatchesUp),
	"a run for another recipient": breaks(func(r *record) { r.addFlipped(Served, 0) }, Authentic),
	"a run of two streams": breaks(func(r *record) {
		run := r.lastRun()
		other := r.find(Served, func(e *Event) bool { return !bytes.HasPrefix(e.Run.Messages[0], run.Messages[0][:72]) })
		run.Messages = slices.Concat(run.Messages, other.Run.Messages)
	}, Authentic),
	"a letter skipped": breaks(func(r *record) {
		second := r.find(Read, func(e *Event) bool { return e.Bytes[72] == 1 })
		r.find(Read, func(e *Event) bool { return bytes.HasPrefix(e.Bytes, second.Bytes[:72]) }).What = Note
	}, Ordered),
	"delivered mail gone":      breaks(func(r *record) { r.withhold(Final, Salvage) }, Kept, CatchesUp, Complete),
	"members answer too soon":  breaks(func(r *record) { r.withhold(Audit) }, CatchesUp, Complete),
	"salvage under a live key": breaks(func(r *record) { r.onlySalvage(false) }, Proved),
	"salvage under no key":     breaks(func(r *record) { r.onlySalvage(true) }),
	"two receipts for a number": breaks(func(r *record) {
		e, k := *r.find(Contested), r.loneKey()
		claim := flip(e.Bytes[:1+72+33+2], -3)
		e.Bytes = r.attestAlone(k, claim)
		r.add(e)
	}, OneContent),

	"mail never accepted": breaks(func(r *record) { r.silence(r.find(Posted)) }, Taken),
	"accepted mail dropped": breaks(func(r *record) {
		label := r.find(Posted).Message
		r.silence(r.find(Posted))
		r.add(Event{What: Promised, Message: label})
	}, NeverDropped),
	"mail offered once, and not taken": breaks(func(r *record) {
		r.find(Posted).Detail = OnlyOnce
		r.silence(r.find(Posted))
	}),
	"honest mail refused": breaks(func(r *record) { r.add(Event{What: Refused, Detail: "CONFLICT"}) }, Taken),
	"a receipt 31 s late": breaks(func(r *record) {
		r.find(Posted).At = r.find(Posted).At.Add(-31 * time.Second)
	}, InTime),
	"a receipt under a key past its grace": breaks(func(r *record) {
		e, k := *r.find(Attested, r.sendsAgain), r.loneKey()
		k.Birth, r.network.Grace = value(r, r.find(Root).Bytes, (*spec.Decoder).Key).Birth, 0
		e.Bytes = r.attestAlone(r.network.Named(*k), e.Bytes[:1+72+33+2])
		r.events = slices.Insert(r.events, 1, e)
	}, Current),

	"a node on another branch": breaks(func(r *record) { r.addFlipped(Holds, -1) }, OneSuccessor),
	"a forged proof":           breaks(func(r *record) { e := r.proof(); e.Bytes = flip(e.Bytes, 45) }, Chained),
	"a link that the client had": breaks(func(r *record) {
		r.proof().Known = spec.Known{Heads: []spec.Ref{{Generation: 1000}}}.Encode()
	}, OnlyNew),

	"a failed probe":       breaks(func(r *record) { r.find(Passed).What = Wrong }, Right),
	"a fault that missed":  breaks(func(r *record) { r.find(Phase).Wait = Deadline }, Struck),
	"a record with no end": breaks(func(r *record) { r.dropAll(Ended) }, Whole),
	"no complete drain":    breaks(func(r *record) { r.dropAll(CaughtUp) }, Whole),
}

func (r *record) proof() *Event {
	return r.find(Proof, func(e *Event) bool { return len(value(r, e.Bytes, (*spec.Decoder).Proof).Links) > 0 })
}

// lastRun returns a run of the last reading, with three messages or more, which may be changed.
func (r *record) lastRun() *Run {
	e := r.find(Served, func(e *Event) bool { return e.Detail == Final && len(e.Run.Messages) > 2 && e.Run.Ack == nil })
	e.Run = new(*e.Run)
	return e.Run
}

func editRun(edit func(messages [][]byte) [][]byte) func(*record) {
	return func(r *record) {
		run := r.lastRun()
		run.Messages = edit(slices.Clone(run.Messages))
	}
}

// withhold has nodes serve nothing in some kinds of reading.
func (r *record) withhold(readings ...string) {
	r.drop(func(e Event) bool { return e.What == Served && slices.Contains(readings, e.Detail) })
}

// onlySalvage has no node answer the last reading.
func (r *record) onlySalvage(allowed bool) {
	r.withhold(Final)
	r.find(Ended).Unproved = allowed
	last := r.find(Draining, func(e *Event) bool { return e.Detail == Final }).At
	r.drop(func(e Event) bool { return e.What == CaughtUp && e.At.After(last) })
}

// silence drops all that nodes and readers said of a posted message's stream.
func (r *record) silence(posted *Event) {
	stream, label := posted.Bytes[:72], posted.Message
	r.drop(func(e Event) bool {
		if e.Run != nil {
			e.Bytes = slices.Concat(append(slices.Clone(e.Run.Messages), e.Run.Attestation)...)
		}
		return e.Message != label && bytes.Contains(e.Bytes, stream)
	})
}

// sendsAgain reports whether an event is a receipt whose sender later gets another under the same key.
func (r *record) sendsAgain(e *Event) bool {
	a := value(r, e.Bytes, (*spec.Decoder).Attestation)
	for _, m := range Judge(r.events).messages {
		if m.stream.Sender == a.Stream.Sender && m.told[Posted].At.After(e.At) && m.receipt != nil {
			if a.Inbox && m.receipt.Key == a.Key {
				return true
			}
		}
	}
	return false
}
