package mailbox

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// One Mail event holds at most about this much, so a slow reader costs no more.
	mailBytes = 512 << 10
	mailRuns  = peer.MaxItems
	// A reader cannot tell a slow line from a member that stalls it, until a Mail is whole. So the first holds
	// firstMailBytes, and each further one no more than all before it.
	firstMailBytes = 128 << 10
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
	// runBytes is counted for a run's attestation, which dwarfs a short message.
	runBytes = 2 << 10
	// mailboxReaders may follow one mailbox, since each gets a copy of all its mail. A further one displaces the oldest.
	mailboxReaders = 8
	// maxBoxes bounds the boxes that all readers together are owed mail from. The host that is furthest behind makes room.
	maxBoxes = 1 << 16
	// maxWitnessing bounds the runs that await a round, so that readers leave the rounds to senders.
	maxWitnessing = mailRuns
	// A mailbox is listed pageBoxes at a time. Readers that need another page, or wait for witnesses, go on one in each readerTurn.
	pageBoxes  = 512
	readerTurn = 2 * time.Millisecond
	// The prices of listing a box, of the members witnessing a run, and of a kilobyte of old mail.
	listWork, witnessWork, kilobyteWork = 2 * time.Microsecond, 100 * time.Microsecond, 5 * time.Microsecond
)

// reader is a client's subscription to a mailbox. It knows only of the boxes that it is owed
// mail from: any other that its listing has passed has been served up to its head.
type reader struct {
	id       call.ID
	host     quota.Host
	device   mail.Device
	grant    mail.Grant
	salvage  bool      // it takes what the node holds, without attestations
	early    bool      // it came before the node had caught up, so its listing may lack older mail
	serving  chain.Ref // the node's key before the listing began, unless it was paused or refilling
	listing  stream.Listing
	seen     call.Seen // in order, until the listing is done
	boxes    map[stream.Slot]*unread
	places   int        // the most of those since there were none, since a map does not shrink
	hold     quota.Hold // for the places
	due      []stream.Slot
	failed   []stream.Slot    // to be tried again when the timer runs out
	backlog  int              // boxes that must be sent before CaughtUp
	withheld []mail.Stream    // boxes that were among those
	orphans  []*stream.Record // that a salvage has yet to be sent, each without what it has had

	busy     bool // it waits for its turn, or a Mail is being prepared or has not been taken yet
	bytes    int  // of that Mail
	taken    int  // and of all before it
	caughtUp bool
	stirred  bool
	timer    env.Timer
	expiry   env.Timer
}

type unread struct {
	sent    uint64
	due     bool
	backlog bool
	listed  uint64 // its head when it was listed. It is backlog only so far, or mail that kept coming would put CaughtUp off for ever.
	fails   int
}

var (
	errBehind = fmt.Errorf("%w: the reader has fallen too far behind", mail.ErrUnavailable)
	errUnsure = fmt.Errorf("%w: it has served what it holds, and cannot know that there is no more mail", mail.ErrUnavailable)
)

// Read subscribes a client to its mailbox, until its pass expires.
func (mb *Mailbox) Read(id call.ID, request call.Read) {
	recipient := request.Pass.Mailbox()
	err := mb.admitReader(id, &request)
	if err == nil && len(mb.readers) >= maxReaders {
		err = fmt.Errorf("%w: this node has too many readers", mail.ErrOverloaded)
	}
	if err != nil {
		mb.Env.Refuse(id, err)
		return
	}
	if others := mb.mailboxes[recipient]; len(others) >= mailboxReaders {
		mb.expel(others[0], fmt.Errorf("%w: newer readers of the mailbox have taken this one's place", mail.ErrUnavailable))
	}
	r := &reader{id: id, host: mb.Env.Cause.Host, device: request.Device, salvage: request.Salvage, listing: stream.Listing{Recipient: recipient}, boxes: map[stream.Slot]*unread{}}
	r.grant, r.early = request.Pass.Grant, mb.Atlas.Witnessing()
	if own, serving := mb.Atlas.Serving(); serving && mb.Whole() {
		r.serving = own.Ref
	}
	r.seen = slices.SortedFunc(slices.Values(request.Seen), call.Cursor.Compare)
	if r.salvage {
		r.orphans = mb.Repair.Orphans.OfRecipient(recipient)
		mb.Env.Charge(r.host, time.Duration(len(r.orphans))*listWork)
		r.orphans = mb.beyondInboxes(r.orphans)
	}
	r.hold.Evicted = func() { mb.expel(r, errBehind) }
	mb.Env.Set(&r.expiry, mb.Passes.Expiry(&request.Pass).Sub(mb.Env.Now), func() {
		mb.expel(r, fmt.Errorf("%w: the pass has expired, so read again with a new one", mail.ErrUnavailable))
	})
	mb.readers[id], mb.mailboxes[recipient] = r, append(mb.mailboxes[recipient], r)
	if request.Statements && !r.salvage {
		mb.Statements.add(id, mail.NewSubscription(&request.Pass, request.Device))
	}
	mb.stir(r)
}

// admitReader returns nil if a reader may be served here.
func (mb *Mailbox) admitReader(id call.ID, request *call.Read) error {
	recipient := request.Pass.Mailbox()
	if request.Salvage && !request.Pass.Grant.IsZero() {
		return errKeyedSalvage
	}
	if request.Salvage {
		mb.refer(id, recipient) // first, since the client may know this node by another URL
		return mb.Passes.Spend(&request.Pass, mail.SalvageAt(mb.Env.Net, mb.Env.Self.API))
	}
	if err := mb.Passes.Spend(&request.Pass, mb.Env.Self.Key); err != nil {
		return err
	}
	if err := mb.reads(recipient); err != nil {
		return err
	}
	if mb.Space.Removed(request.Pass.Grant) {
		return mail.ErrRemoved
	}
	// So a complete drain shows that its reader's list of devices is still the section's.
	return mb.CheckDevice(recipient, request.Device)
}

// list looks through a page of a reader's mailbox for up to so many boxes with mail that it has not seen.
func (mb *Mailbox) list(r *reader, wanted int) {
	var found []stream.Slot
	var boxes []*unread
	looked := mb.Ledger.Unread(&r.listing, pageBoxes, func(s *stream.Entry) bool {
		var number uint64
		if i, ok := slices.BinarySearchFunc(r.seen, call.CursorAt(s.Stream, 0), call.Cursor.Compare); ok {
			number = r.seen[i].Number
		}
		if _, acknowledged := (keyed{mb}).acknowledged(r, s); max(number, acknowledged) < s.Head.Number && !s.Stream.IsRule() {
			found, boxes = append(found, s.Slot()), append(boxes, &unread{sent: number, backlog: true, listed: s.Head.Number})
		}
		return len(found) < wanted
	})
	mb.Env.Charge(r.host, time.Duration(looked)*listWork)
	if r.listing.Done() {
		r.seen = nil
	}
	for i, slot := range found {
		mb.owe(r, slot, boxes[i])
	}
}

// unseen reports whether an inbox has mail for a device that has come as far as some number.
// A device with a key of its own counts as having acknowledged none, which only costs it audits.
func unseen(e *stream.Entry, device mail.Device, number uint64) bool {
	_, acknowledged := e.Acknowledged(device)
	return max(number, acknowledged) < e.Head.Number && !e.Stream.IsRule()
}

// owe notes a box that a reader is to be sent mail from, or ends the reader if there is no room.
func (mb *Mailbox) owe(r *reader, slot stream.Slot, box *unread) {
	more := max(len(r.boxes)+1-r.places, 0)
	if !mb.owed.Take(r.host, &r.hold, more) {
		mb.expel(r, errBehind)
		return
	}
	r.boxes[slot], r.places = box, r.places+more
	r.mark(slot)
	if box.backlog {
		r.backlog++
	}
}

// served forgets a box that a reader has had all of.
func (mb *Mailbox) served(r *reader, slot stream.Slot) {
	if r.boxes[slot].backlog {
		r.backlog--
	}
	if r.boxes[slot].due { // it was marked again while its mail was being witnessed
		r.due = slices.DeleteFunc(r.due, func(other stream.Slot) bool { return other == slot })
	}
	delete(r.boxes, slot)
	if len(r.boxes) == 0 {
		mb.owed.Give(&r.hold, r.places)
		r.boxes, r.due, r.places = map[stream.Slot]*unread{}, nil, 0
	}
}

// reads is like serves, for a recipient, whom a section without a quorum can still help.
func (mb *Mailbox) reads(recipient address.Address) error {
	if mb.Atlas.Witnessing() && mb.Atlas.Own().Prefix.Contains(recipient) {
		return nil
	}
	return mb.Serves(recipient)
}

// More says that a reader has taken its last Mail.
func (mb *Mailbox) More(id call.ID) {
	if r, ok := mb.readers[id]; ok {
		mb.rest(r)
		mb.stir(r)
	}
}

// rest notes that a reader has no Mail on its way.
func (mb *Mailbox) rest(r *reader) {
	mb.serving -= r.bytes
	r.busy, r.bytes, r.taken = false, 0, r.taken+r.bytes
}

// announce tells a mailbox's readers that a box has grown from an earlier head.
func (mb *Mailbox) announce(slot stream.Slot, recipient address.Address, earlier uint64) {
	for _, r := range slices.Clone(mb.mailboxes[recipient]) {
		if r.boxes[slot] == nil && r.listing.Passed(slot) {
			mb.owe(r, slot, &unread{sent: earlier})
		}
		r.mark(slot)
		mb.stir(r)
	}
}

func (r *reader) mark(slot stream.Slot) {
	if box, ok := r.boxes[slot]; ok && !box.due {
		box.due, r.due = true, append(r.due, slot)
	}
}

func (mb *Mailbox) stir(r *reader) {
	if !r.stirred {
		r.stirred, mb.stirred = true, append(mb.stirred, r)
	}
}

func (mb *Mailbox) dismiss(r *reader) {
	recipient := r.listing.Recipient
	mb.Env.Stop(&r.timer)
	mb.Env.Stop(&r.expiry)
	mb.rest(r)
	mb.owed.Release(&r.hold)
	delete(mb.readers, r.id)
	mb.Statements.remove(r.id)
	mb.queue = slices.DeleteFunc(mb.queue, func(other *reader) bool { return other == r })
	mb.mailboxes[recipient] = slices.DeleteFunc(mb.mailboxes[recipient], func(other *reader) bool { return other == r })
	if len(mb.mailboxes[recipient]) == 0 {
		delete(mb.mailboxes, recipient)
	}
}

// expel ends a subscription, unless it is over, and says why.
func (mb *Mailbox) expel(r *reader, reason error) {
	if mb.readers[r.id] == r {
		mb.dismiss(r)
		mb.Env.Refuse(r.id, reason)
	}
}

// Changed ends the subscriptions that the node can no longer serve.
func (mb *Mailbox) Changed() {
	for _, id := range slices.Sorted(maps.Keys(mb.readers)) {
		r := mb.readers[id]
		if err := mb.reads(r.listing.Recipient); err != nil && !r.salvage {
			mb.expel(r, err)
		}
	}
}

// Flush serves the readers that have mail.
func (mb *Mailbox) Flush() {
	for len(mb.stirred) > 0 {
		r := mb.stirred[0]
		mb.stirred, r.stirred = mb.stirred[1:], false
		if mb.readers[r.id] == r && !r.busy {
			mb.attend(r)
		}
	}
}

// attend takes the next step for a reader that has no Mail on its way.
func (mb *Mailbox) attend(r *reader) {
	if mb.Space.Removed(r.grant) {
		mb.expel(r, mail.ErrRemoved)
		return
	}
	if err := mb.Space.CheckDevice(r.listing.Recipient, r.device); err != nil && !r.salvage {
		mb.expel(r, err) // the list has changed, and may no longer have this device
		return
	}
	room := min(max((servedBytes-mb.serving)/2, leastMailBytes), max(r.taken, firstMailBytes), mailBytes)
	if due := min(len(r.due), r.backlog); !r.listing.Done() && due < room/runBytes { // new mail must not hold up the listing
		mb.list(r, room/runBytes-due)
	}
	behind := r.backlog > 0 || !r.listing.Done()
	if !behind && mb.serveOrphan(r) {
		return
	}
	if !behind && (r.salvage || r.early || mb.Atlas.Witnessing()) {
		mb.expel(r, errUnsure)
	}
	if mb.readers[r.id] != r {
		return
	}
	if !behind && !r.caughtUp {
		r.caughtUp = true
		mb.Env.Reply(r.id, call.CaughtUp{Serving: r.serving, Restored: mb.restoredAt(r), Withheld: r.withheld}, false)
	}
	switch {
	case len(r.due) > 0 && (!behind || r.salvage || mb.witnessing < maxWitnessing):
		mb.prepare(r, room)
	case len(r.due) > 0 || !r.listing.Done():
		mb.awaitTurn(r)
	}
}

// restoredAt returns what a reader is told of a restore.
func (mb *Mailbox) restoredAt(r *reader) time.Time {
	return mb.Restores.Latest(r.listing.Recipient.Prefix(address.MaxLen))
}

// awaitTurn has a reader wait for its turn. In a section without a quorum the queue
// may never move, since no round ends. So a salvage, which needs none, keeps out of it.
func (mb *Mailbox) awaitTurn(r *reader) {
	r.busy = true
	if r.salvage {
		mb.Env.Set(&r.timer, readerTurn*time.Duration(len(mb.readers)), func() { mb.More(r.id) })
		return
	}
	mb.queue = append(mb.queue, r)
	mb.nextReader()
}

// nextReader sees to it that the first reader in the queue gets its turn, once there is room for witnesses.
func (mb *Mailbox) nextReader() {
	if len(mb.queue) == 0 || mb.turn.Running() || mb.witnessing >= maxWitnessing {
		return
	}
	mb.Env.Set(&mb.turn, readerTurn, func() {
		if len(mb.queue) > 0 {
			mb.rest(mb.queue[0])
			mb.stir(mb.queue[0])
			mb.queue = slices.Delete(mb.queue, 0, 1)
		}
		mb.nextReader()
	})
}

// prepare gathers the next Mail. What has just arrived goes with the outbox's
// attestation, at no cost. Older mail may have outlived that key, or the
// reader's way to prove it, so the members witness it afresh, all in one round.
func (mb *Mailbox) prepare(r *reader, room int) {
	var runs []call.Run
	var failed []stream.Slot
	pending := 1
	finish := func() {
		if pending--; pending == 0 && mb.readers[r.id] == r {
			mb.hand(r, runs, failed)
		}
	}
	r.busy = true
	for count := 0; len(r.due) > 0 && r.bytes < room && count < mailRuns; count++ {
		slot := r.due[0]
		box := r.boxes[slot]
		r.due, box.due = r.due[1:], false
		e, ok := mb.Ledger.At(slot)
		if !ok || e.Stream.IsRule() {
			mb.served(r, slot)
			continue
		}
		ack, acknowledged := (keyed{mb}).acknowledged(r, e)
		if max(box.sent, acknowledged) >= e.Head.Number {
			mb.served(r, slot)
			continue
		}
		after, last := max(box.sent, acknowledged), e.Head.Number
		if seen := e.Witnessed().Number; seen > after && !r.salvage {
			last = seen // nobody will sign for unverified mail, which must not hold up the mail before it
		}
		run := call.Run{Messages: mb.Ledger.First(e, after, last, room-r.bytes)}
		if len(run.Messages) == 0 {
			continue // the store has failed
		}
		run.Blocked = mb.Space.Standing(&e.Stream) == call.BlockedSender
		if box.sent <= acknowledged {
			run.Ack = ack
		}
		size := runBytes + delivery.SizeOf(run.Messages)
		r.bytes, mb.serving = r.bytes+size, mb.serving+size
		if r.salvage {
			mb.Env.Charge(r.host, time.Duration(size>>10)*kilobyteWork)
			runs = append(runs, run)
			continue
		}
		end, _ := mb.Ledger.Position(e, run.Messages[len(run.Messages)-1].Number())
		request := &round.Request{Box: mail.Inbox, Stream: e.Stream, After: end.Number, Position: end, Witness: true}
		if end == e.Head {
			request.Evidence = e.Attestation
		}
		if a := request.Evidence; a != nil && !a.Provisional && !box.backlog && mb.Atlas.Attested(a) == nil {
			run.Attestation = *a
			runs = append(runs, run)
			continue
		}
		pending++
		mb.witnessing++
		mb.Env.Charge(r.host, witnessWork+time.Duration(size>>10)*kilobyteWork)
		request.Done = func(a *mail.Attestation, err error) {
			mb.witnessing--
			mb.nextReader()
			if err == nil {
				run.Attestation = *a
				runs = append(runs, run)
			} else {
				failed = append(failed, slot)
			}
			finish()
		}
		mb.Rounds.Ask(request)
	}
	if !r.grant.IsZero() && (len(runs) > 0 || pending > 1) {
		pending++
		keyed{mb}.confirmListed(r, finish)
	}
	finish()
}

func (mb *Mailbox) hand(r *reader, runs []call.Run, failed []stream.Slot) {
	for _, run := range runs {
		last := &run.Messages[len(run.Messages)-1]
		slot := stream.SlotOf(mail.Inbox, last.Stream)
		box := r.boxes[slot]
		box.sent, box.fails = last.Number(), 0
		if box.backlog && box.sent >= box.listed {
			box.backlog, r.backlog = false, r.backlog-1
		}
		if e, ok := mb.Ledger.At(slot); ok && e.Head.Number > box.sent {
			r.mark(slot)
		} else if !box.due { // or it was announced during the round, and prepare is still to meet it
			mb.served(r, slot)
		}
	}
	for _, slot := range failed {
		box := r.boxes[slot]
		mb.withhold(r, slot)
		if box.fails++; box.backlog && box.fails >= witnessTries && len(runs) == 0 {
			mb.expel(r, fmt.Errorf("%w: too few members confirm the mail that it holds", mail.ErrUnavailable))
			return
		}
	}
	if r.failed = append(r.failed, failed...); len(r.failed) > 0 && !r.timer.Running() {
		mb.Env.Set(&r.timer, witnessRetry, func() {
			for _, slot := range r.failed {
				r.mark(slot)
			}
			r.failed = nil
			mb.stir(r)
		})
	}
	if len(runs) > 0 {
		mb.Env.Reply(r.id, call.Mail{Runs: runs, Restored: mb.restoredAt(r)}, false)
	} else {
		mb.rest(r)
		mb.stir(r)
	}
}
