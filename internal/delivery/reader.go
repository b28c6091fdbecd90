package delivery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// One Mail event holds at most about this much, so a slow reader costs no more.
	mailBytes = 512 << 10
	mailRuns  = peer.MaxItems
	// Readers share servedBytes, since a Mail is copied thrice on its way out. Each
	// has leastMailBytes whatever the others hold, so that slow ones hold up nobody.
	servedBytes    = 2 << 20
	leastMailBytes = 32 << 10
	// witnessRetry is the pause after too few members would sign for a run.
	witnessRetry = time.Second
	// witnessTries is how often a run may hold up CaughtUp. After that this node is
	// cut off or out of step, cannot tell which, and sends the reader to another.
	witnessTries = 3
	maxReaders   = 1 << 14
	maxAcks      = 4096
)

// reader is a client's subscription to a mailbox.
type reader struct {
	id        call.ID
	recipient address.Address
	boxes     map[stream.Slot]*unread
	due       []stream.Slot
	failed    []stream.Slot // to be tried again when the timer runs out
	backlog   int           // boxes that must be sent before CaughtUp

	busy     bool // a Mail is being prepared, or has not been taken yet
	bytes    int  // of that Mail
	caughtUp bool
	stirred  bool
	timer    env.Timer
}

type unread struct {
	sent    uint64
	due     bool
	backlog bool
	fails   int
}

// Read subscribes a client to its mailbox.
func (d *Desk) Read(id call.ID, request call.Read) {
	recipient := mail.AddressOf(request.Pass.Holder)
	err := request.Pass.Check(d.Env.Net, d.Env.Self.Key, d.Env.Now)
	if err == nil {
		err = d.reads(recipient)
	}
	if err == nil && len(d.readers) >= maxReaders {
		err = fmt.Errorf("%w: this node has too many readers", mail.ErrOverloaded)
	}
	if err != nil {
		d.Env.Refuse(id, err)
		return
	}
	r := &reader{id: id, recipient: recipient, boxes: map[stream.Slot]*unread{}}
	seen := slices.SortedFunc(slices.Values(request.Seen), call.Cursor.Compare)
	d.Ledger.Unread(recipient, func(s *stream.Summary) {
		var sent uint64
		if i, ok := slices.BinarySearchFunc(seen, call.Cursor{Sender: s.Stream.Sender, Nonce: s.Stream.Nonce}, call.Cursor.Compare); ok {
			sent = seen[i].Number
		}
		if sent < s.Head.Number {
			slot := s.Slot()
			r.boxes[slot], r.due = &unread{sent: sent, due: true, backlog: true}, append(r.due, slot)
		}
	})
	r.backlog = len(r.due)
	d.readers[id], d.mailboxes[recipient] = r, append(d.mailboxes[recipient], r)
	d.stir(r)
}

// reads is like serves, for a recipient, whom a section without a quorum can still help.
func (d *Desk) reads(recipient address.Address) error {
	if d.Atlas.Witnessing() && d.Atlas.Own().Prefix.Contains(recipient) {
		return nil
	}
	return d.serves(recipient)
}

// More says that a reader has taken its last Mail.
func (d *Desk) More(id call.ID) {
	if r, ok := d.readers[id]; ok {
		d.rest(r)
		d.stir(r)
	}
}

// rest notes that a reader has no Mail on its way.
func (d *Desk) rest(r *reader) {
	d.serving -= r.bytes
	r.busy, r.bytes = false, 0
}

func (d *Desk) announce(slot stream.Slot, recipient address.Address) {
	for _, r := range d.mailboxes[recipient] {
		r.mark(slot)
		d.stir(r)
	}
}

func (r *reader) mark(slot stream.Slot) {
	box, ok := r.boxes[slot]
	if !ok {
		box = new(unread)
		r.boxes[slot] = box
	}
	if !box.due {
		box.due, r.due = true, append(r.due, slot)
	}
}

func (d *Desk) stir(r *reader) {
	if !r.stirred {
		r.stirred, d.stirred = true, append(d.stirred, r)
	}
}

func (d *Desk) dismiss(r *reader) {
	d.Env.Stop(&r.timer)
	d.rest(r)
	delete(d.readers, r.id)
	d.mailboxes[r.recipient] = slices.DeleteFunc(d.mailboxes[r.recipient], func(other *reader) bool { return other == r })
	if len(d.mailboxes[r.recipient]) == 0 {
		delete(d.mailboxes, r.recipient)
	}
}

func (d *Desk) reviewReaders() {
	for _, id := range slices.Sorted(maps.Keys(d.readers)) {
		if err := d.reads(d.readers[id].recipient); err != nil {
			d.dismiss(d.readers[id])
			d.Env.Refuse(id, err)
		}
	}
}

// Flush serves the readers that have mail, and takes up the errands that are due.
func (d *Desk) Flush() {
	d.takeUp()
	for len(d.stirred) > 0 {
		r := d.stirred[0]
		d.stirred, r.stirred = d.stirred[1:], false
		if d.readers[r.id] != r || r.busy {
			continue
		}
		if r.backlog == 0 && d.Atlas.Witnessing() {
			d.dismiss(r)
			d.Env.Refuse(r.id, fmt.Errorf("%w: too few members are up for it to know that there is no more mail", mail.ErrUnavailable))
			continue
		}
		if r.backlog == 0 && !r.caughtUp {
			r.caughtUp = true
			d.Env.Reply(r.id, call.CaughtUp{}, false)
		}
		if len(r.due) > 0 {
			d.prepare(r)
		}
	}
}

// prepare gathers the next Mail. What has just arrived goes with the outbox's
// attestation, at no cost. Older mail may have outlived that key, or the
// reader's way to prove it, so the members witness it afresh, all in one round.
func (d *Desk) prepare(r *reader) {
	var runs []call.Run
	var failed []stream.Slot
	pending := 1
	finish := func() {
		if pending--; pending == 0 && d.readers[r.id] == r {
			d.hand(r, runs, failed)
		}
	}
	r.busy = true
	room := min(max((servedBytes-d.serving)/2, leastMailBytes), mailBytes)
	for count := 0; len(r.due) > 0 && r.bytes < room && count < mailRuns; count++ {
		slot := r.due[0]
		box := r.boxes[slot]
		r.due, box.due = r.due[1:], false
		e, ok := d.Ledger.At(slot)
		if !ok || max(box.sent, e.Released.Number) >= e.Head.Number {
			r.done(box)
			continue
		}
		run := call.Run{Messages: d.Ledger.First(e, box.sent, e.Head.Number, room-r.bytes)}
		if len(run.Messages) == 0 {
			continue // the store has failed
		}
		if box.sent <= e.Released.Number {
			run.Ack = e.Ack
		}
		for i := range run.Messages {
			size := stream.Size(&run.Messages[i])
			r.bytes, d.serving = r.bytes+size, d.serving+size
		}
		end, _ := d.Ledger.Position(e, run.Messages[len(run.Messages)-1].Number())
		request := &round.Request{Box: mail.Inbox, Stream: e.Stream, After: end.Number, Position: end, Witness: true}
		if end == e.Head {
			request.Evidence = e.Attestation
		}
		if a := request.Evidence; a != nil && !box.backlog && d.Atlas.Attested(a, d.Env.Now) == nil {
			run.Attestation = *a
			runs = append(runs, run)
			continue
		}
		pending++
		request.Done = func(a *mail.Attestation, err error) {
			if err == nil {
				run.Attestation = *a
				runs = append(runs, run)
			} else {
				failed = append(failed, slot)
			}
			finish()
		}
		d.Rounds.Ask(request)
	}
	finish()
}

func (r *reader) done(box *unread) {
	if box.backlog {
		box.backlog = false
		r.backlog--
	}
}

func (d *Desk) hand(r *reader, runs []call.Run, failed []stream.Slot) {
	for _, run := range runs {
		slot := stream.SlotOf(mail.Inbox, run.Attestation.Stream)
		box := r.boxes[slot]
		box.sent, box.fails = run.Attestation.Position.Number, 0
		if e, ok := d.Ledger.At(slot); ok && e.Head.Number > box.sent {
			r.mark(slot)
		} else {
			r.done(box)
		}
	}
	for _, slot := range failed {
		box := r.boxes[slot]
		if box.fails++; box.backlog && box.fails >= witnessTries && len(runs) == 0 {
			d.dismiss(r)
			d.Env.Refuse(r.id, fmt.Errorf("%w: too few members confirm the mail that it holds", mail.ErrUnavailable))
			return
		}
	}
	if r.failed = append(r.failed, failed...); len(r.failed) > 0 && !r.timer.Running() {
		d.Env.Set(&r.timer, witnessRetry, func() {
			for _, slot := range r.failed {
				r.mark(slot)
			}
			r.failed = nil
			d.stir(r)
		})
	}
	if len(runs) > 0 {
		d.Env.Reply(r.id, call.Mail{Runs: runs}, false)
	} else {
		d.rest(r)
		d.stir(r)
	}
}

// acknowledged drops mail that has been read. A coordinator may still be holding that
// mail back from this node, so an early acknowledgement gets a second try. After that it is left to repair.
func (d *Desk) acknowledged(m *peer.Release) {
	e, _ := d.Ledger.Apply(&m.Update, mail.Position{})
	if m.Ack == nil || m.Ack.Position.Number <= e.Head.Number || d.earlyAcks >= maxAcks {
		return
	}
	again := &stream.Update{Box: mail.Inbox, Stream: m.Stream, Evidence: stream.Evidence{Ack: new(*m.Ack)}}
	d.earlyAcks++
	d.Env.Set(new(env.Timer), 2*earlyFor, func() {
		if d.earlyAcks--; d.Atlas.Own().Prefix.Contains(again.Slot()) {
			_, _ = d.Ledger.Apply(again, mail.Position{})
		}
	})
}

// Acknowledge lets the section drop mail. The other members hear with the next traffic.
func (d *Desk) Acknowledge(id call.ID, request call.Acknowledge) {
	if len(request.Acks) > maxAcks {
		d.Env.Refuse(id, fmt.Errorf("%w: more than %d acknowledgements at once", mail.ErrOverloaded, maxAcks))
		return
	}
	for i := range request.Acks {
		ack := &request.Acks[i]
		err := ack.Check(d.Env.Net)
		if err == nil {
			err = d.reads(ack.Stream.Recipient)
		}
		if err != nil {
			d.Env.Refuse(id, err)
			return
		}
		release := &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: ack.Stream, Evidence: stream.Evidence{Ack: ack}}}
		if e := d.Ledger.Get(mail.Inbox, ack.Stream); e.Released.Number < ack.Position.Number {
			d.Release(d.Env.Self.Key, release)
			d.Env.Mention(d.Atlas.Own().Members, release)
		}
	}
	d.Env.Reply(id, call.Done{}, true)
}
