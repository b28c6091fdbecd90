package mailbox

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// maxDropping bounds the drops for which a member has rounds under way.
	maxDropping = 2 * maxAcks
	// The member that takes the last acknowledgement asks for the drop. If that fails, the leader asks after
	// leadersTurn. Any other member does after othersTurn, and a further second for each seat before its own.
	leadersTurn, othersTurn = 2 * time.Second, 30 * time.Second
	// One tick looks at so many inboxes for that.
	tickBoxes = 1024
)

// dropper has the section agree to drop the mail of identities whose devices have keys of their own (mail/drop.go).
type dropper struct {
	*delivery.Member
	open int // rounds
	// changed has the inboxes that all devices may be done with, and since when.
	changed map[stream.Slot]time.Time
	// relisted has the mailboxes whose devices have changed, until all their inboxes have been looked at.
	relisted map[address.Address]*stream.Listing
	// crowdedOut has present devices' cursors for which their inboxes have no room, since removed devices' fill that.
	// A device repeats its acknowledgement until a quorum has stored it, so these may be forgotten.
	crowdedOut map[stream.Slot]stream.Cursors
}

func newDropper(member *delivery.Member) *dropper {
	return &dropper{
		Member: member, changed: map[stream.Slot]time.Time{}, relisted: map[address.Address]*stream.Listing{},
		crowdedOut: map[stream.Slot]stream.Cursors{},
	}
}

// Drops is what other packages may ask of a dropper.
type Drops struct{ dropper *dropper }

// Tick asks for the drops that are overdue.
func (d Drops) Tick() { d.dropper.tick() }

// Pursue asks for the drops that the acknowledgements of a client's question allow.
func (d Drops) Pursue(host quota.Host, acks []mail.Ack) {
	d.dropper.pursue(host, acks, func(error) {}) // the client asks until it has its answer
}

// touched follows a change of an inbox.
func (d *dropper) touched(slot stream.Slot, e *stream.Entry) {
	recipient := e.Stream.Recipient
	switch {
	case e.Stream.IsRule():
		if e.Stream.Grant.IsZero() {
			d.relisted[recipient] = &stream.Listing{Recipient: recipient}
		}
	case len(e.Cursors) == 0 || len(d.Space.Keys(recipient)) == 0:
		delete(d.changed, slot)
		delete(d.crowdedOut, slot)
	case d.changed[slot].IsZero():
		d.changed[slot] = d.Env.Now
	}
}

// passed returns the drop that all devices' cursors allow, or nil.
func (d *dropper) passed(e *stream.Entry) *peer.Drop {
	places, number := d.Space.KeyedPlaces(e.Stream.Recipient), e.Head.Number
	shown := stream.Entry{Summary: e.Summary, Cursors: e.Cursors}
	if more := d.crowdedOut[e.Slot()]; len(more) > 0 {
		shown.Cursors = presentCursors(e, places, more)
	}
	for _, place := range places {
		number = min(number, shown.Passed(place))
	}
	upTo, held := d.Ledger.Position(e, number)
	if !held || len(places) == 0 || number <= e.Released.Number {
		return nil
	}
	return &peer.Drop{UpTo: upTo, Cursors: shown.Cursors}
}

// presentCursors joins an inbox's cursors with some more, as far as they are at some places.
func presentCursors(e *stream.Entry, places []mail.DeviceKey, more stream.Cursors) stream.Cursors {
	absent := func(cur stream.Cursor) bool { return !slices.Contains(places, cur.Place()) }
	joined := stream.Record{Summary: e.Summary}
	joined.JoinCursors(&stream.Record{Cursors: slices.DeleteFunc(slices.Concat(e.Cursors, more), absent)})
	return joined.Cursors
}

// noteCrowdedOut keeps a device's acknowledgement that its inbox has had no room for.
func (d *dropper) noteCrowdedOut(e *stream.Entry, ack *mail.Ack) {
	if len(e.Cursors) < stream.MaxCursors || !ack.Passes() {
		return
	}
	cur := stream.KeyedCursor(ack)
	if e.Passed(cur.Place()) >= cur.Position.Number || !cur.Signed(d.Env.Net, e.Stream) {
		return
	}
	if len(d.crowdedOut) >= maxDropping {
		clear(d.crowdedOut)
	}
	places := d.Space.KeyedPlaces(e.Stream.Recipient)
	d.crowdedOut[e.Slot()] = presentCursors(e, places, append(d.crowdedOut[e.Slot()], cur))
}

// pursue asks for the drops that a client's acknowledgements allow. It goes on once the discards among them have ended.
func (d *dropper) pursue(host quota.Host, acks []mail.Ack, then func(error)) {
	if len(d.Space.Keys(acks[0].Stream.Recipient)) == 0 && acks[0].Grant.IsZero() {
		then(nil)
		return
	}
	pending, failure := 1, error(nil)
	finish := func(err error) {
		failure = errors.Join(failure, err)
		if pending--; pending == 0 {
			then(failure)
		}
	}
	for _, ack := range acks {
		e := d.Ledger.Get(mail.Inbox, ack.Stream)
		d.noteCrowdedOut(e, &ack)
		if ack.Discards() && ack.Position.Number > e.Released.Number && d.Ledger.Holds(e, ack.Position) {
			pending++
			d.Env.Charge(host, witnessWork)
			d.ask(ack.Stream, &peer.Drop{UpTo: ack.Position, Discard: &ack}, finish)
		} else if drop := d.passed(e); drop != nil {
			d.Env.Charge(host, witnessWork)
			d.ask(ack.Stream, drop, func(error) {}) // tick asks again
		}
	}
	finish(nil)
}

// ask runs the round for a drop, and tells the members.
func (d *dropper) ask(name mail.Stream, drop *peer.Drop, then func(error)) {
	if d.open >= maxDropping {
		then(delivery.ErrCrowded)
		return
	}
	d.open++
	d.Rounds.Ask(&round.Request{
		Box: mail.Inbox, Stream: name, After: math.MaxUint64, Position: mail.DropPosition(drop.UpTo), Drop: drop,
		Takeover: true,
		Done: func(a *mail.Attestation, err error) {
			if d.open--; err == nil {
				evidence := stream.Evidence{Ack: mail.DroppedAck(name, drop.UpTo), Certificate: a}
				update := stream.Update{Box: mail.Inbox, Stream: name, Evidence: evidence}
				d.Env.Mention(d.Atlas.Own().Members, &peer.Release{Update: update})
				d.take(update)
			}
			then(err)
		},
	})
}

// take drops mail if an update has a certificate for that, under the present key. No other could enter the next root.
func (d *dropper) take(u stream.Update) {
	if u.Dropped = u.ShowsDrop(d.Atlas.Own().Ref); !u.Dropped {
		return
	}
	if err := d.Atlas.Attested(u.Certificate); err != nil {
		d.Env.Reject("drop", err)
		return
	}
	u.Attestation = nil
	_, _ = d.Ledger.Apply(&u, mail.Position{}) // it has no messages to refuse
}

// tick asks for the drops that nobody else has.
func (d *dropper) tick() {
	own, serving := d.Atlas.Serving()
	d.relist()
	if !serving || d.open > 0 || len(d.changed) == 0 {
		return
	}
	turn := othersTurn + time.Duration(own.Roster.Seat(d.Env.Self.Key))*time.Second
	if d.Leaders.Leads() {
		turn = leadersTurn
	}
	var due []stream.Slot
	for slot, since := range d.changed {
		if d.Env.Now.Sub(since) >= d.Deferring(turn) {
			due = append(due, slot)
		}
	}
	slices.SortFunc(due, compareSlots)
	for _, slot := range due[:min(len(due), tickBoxes)] {
		delete(d.changed, slot)
		e, ok := d.Ledger.At(slot)
		if !ok || !own.Prefix.Contains(slot) {
			continue
		}
		if drop := d.passed(e); drop != nil {
			d.changed[slot] = d.Env.Now
			d.ask(e.Stream, drop, func(error) {})
		}
	}
}

// relist looks through some of the mailboxes whose devices have changed. Their mail may have waited only for one that
// has gone.
func (d *dropper) relist() {
	left := tickBoxes
	for _, recipient := range slices.SortedFunc(maps.Keys(d.relisted), compareSlots) {
		listing, keyed := d.relisted[recipient], len(d.Space.Keys(recipient)) > 0
		if keyed && left > 0 {
			left -= d.Ledger.Unread(listing, left, func(e *stream.Entry) bool {
				if len(e.Cursors) > 0 {
					d.changed[e.Slot()] = d.Env.Now
				}
				return true
			})
		}
		if !keyed || listing.Done() {
			delete(d.relisted, recipient)
		}
	}
}

func compareSlots(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) }
