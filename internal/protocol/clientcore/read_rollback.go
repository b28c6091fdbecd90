package clientcore

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// After a rollback a reader's cursor may be ahead of its mailbox. Members take no acknowledgement of a position that they lack,
// so a flush would never end. The cursor stays where it is, since the letters up to it have been read.
//
// A quorum that lacks what a quorum has confirmed proves a rollback. Any other letter may have been served before its
// section had recorded it. Such a letter arrives within arrivalTime, so it counts as lost only once no member has had it for longer.

// arrivalTime is the 30 s of the fourth promise.
const arrivalTime = 30 * time.Second

// storeTally has had enough once each of some acknowledgements is stored by a quorum, or its letter is lost.
type storeTally struct {
	*inbox
	acks    []mail.Ack
	reached []call.Number // 0 for a letter that is expected, and so cannot be lost yet
	// confirmed is how far a quorum had held each stream before the question. Words may be older than a later figure.
	confirmed []uint64
	said      *heads
	stored    map[quorum.PublicKey][]call.Number
	uncounted func() // is told whenever a quorum holds a letter, and does not count its acknowledgement
}

func (t *storeTally) add(from quorum.PublicKey, word *call.Word) bool {
	if len(word.Acknowledged) != len(t.acks) {
		return false
	}
	t.stored[from] = word.Acknowledged
	t.said.add(from, word)
	enough := true
	for i := range t.acks {
		if t.reached[i] == 0 {
			enough = enough && t.isStored(i)
			continue
		}
		if t.watch(i); t.isUncounted(i) {
			t.uncounted()
		}
		enough = enough && (t.isStored(i) || t.isLost(i))
	}
	return enough
}

func (t *storeTally) isStored(i int) bool {
	count := 0
	for _, numbers := range t.stored {
		if uint64(numbers[i]) >= t.acks[i].Position.Number {
			count++
		}
	}
	return count >= t.said.roster.Quorum()
}

func (t *storeTally) isUncounted(i int) bool {
	holders, number := 0, t.acks[i].Position.Number
	for from, said := range t.said.said {
		if uint64(said[i]) >= number && uint64(t.stored[from][i]) < number {
			holders++
		}
	}
	return holders >= t.said.roster.Quorum()
}

// seekPlaceOnce returns what a flush does about uncounted acknowledgements. A rollback may have taken the whole list
// of devices. Members then refuse no device, but count one's acknowledgement only once all have acknowledged. So after
// arrivalTime the reader looks for its place again, as it would after a restart, and goes on if that has changed.
func seekPlaceOnce(in *inbox, sc *scope, device mail.Device, changed func()) func() {
	due, sought := in.m.now.Add(arrivalTime), false
	return func() {
		if sought || in.m.now.Before(due) || in.identity.Acking != AsListed || !device.Shared() {
			return
		}
		sought = true
		in.m.soon(waiter{scope: sc, then: func(error) {
			in.doubt(device, mail.ErrDevices)
			in.whenPlaced(sc, func(error) {
				if in.identity.Device != device {
					changed()
				}
			})
		}})
	}
}

// watch keeps the time since which no member has held a letter. That is saved, since a command's flush lasts only seconds.
func (t *storeTally) watch(i int) {
	stream, short := t.acks[i].Stream, len(t.said.below(i, t.acks[i].Position.Number))
	switch {
	case short < len(t.said.said):
		t.setLacking(stream, time.Time{})
	case short >= t.said.roster.Quorum() && t.lacking[stream].IsZero():
		t.setLacking(stream, chain.Millis(t.m.now))
	}
}

func (t *storeTally) isLost(i int) bool {
	ack := &t.acks[i]
	_, proved := t.said.lost(i, min(t.confirmed[i], ack.Position.Number))
	_, short := t.said.lost(i, ack.Position.Number)
	since, lacking := t.lacking[ack.Stream]
	return proved || short && lacking && t.m.now.Sub(since) > arrivalTime
}

// conclude reports the letters that are lost, and notes that a quorum has held the others.
func (t *storeTally) conclude() {
	for i, ack := range t.acks {
		at := t.cursors[ack.Stream]
		at.confirmed = max(at.confirmed, ack.Position.Number)
		t.cursors[ack.Stream] = at
		t.setLacking(ack.Stream, time.Time{})
		if head, lost := t.said.lost(i, ack.Position.Number); lost && t.reached[i] > 0 {
			t.m.report(RolledBack{t.identity, mail.Inbox, ack.Stream, head + 1, ack.Position.Number, 0, false})
		}
	}
}

// signServed acknowledges the runs that end before their cursors. If that is all that is left of their streams, it would be served for ever.
func (in *inbox) signServed(runs []call.Run) (acks []mail.Ack) {
	for i := range runs {
		if a := &runs[i].Attestation; in.endsBeforeCursor(runs[i]) {
			acks = append(acks, in.identity.ack(in.m.network, in.identity.Device, a.Stream, a.Position))
		}
	}
	return acks
}

func (in *inbox) endsBeforeCursor(run call.Run) bool {
	a := &run.Attestation
	return a.Position.Number < in.cursors[a.Stream].acked.Number && !in.reader.differs(a.Stream, a.Position)
}

// setLacking notes since when a quorum lacks a stream's acknowledged letter, or with the zero time that it does not.
func (in *inbox) setLacking(stream mail.Stream, since time.Time) {
	_, noted := in.lacking[stream]
	switch {
	case !since.IsZero():
		in.lacking[stream] = since
		in.m.save(in.identity, lackingKey(stream), wire.Encode(wire.Func(func(c *wire.Coder) { c.Time(&since) })))
	case noted:
		delete(in.lacking, stream)
		in.m.save(in.identity, lackingKey(stream), nil)
	}
}

func lackingKey(stream mail.Stream) []byte { return kv.Key(tableLacking, wire.Encode(&stream)) }

func (in *inbox) restoreLacking(r Record) error {
	var stream mail.Stream
	var since time.Time
	err := errors.Join(wire.Decode(r.Key[1:], &stream), wire.Decode(r.Value, wire.Func(func(c *wire.Coder) { c.Time(&since) })))
	in.lacking[stream] = since
	return err
}
