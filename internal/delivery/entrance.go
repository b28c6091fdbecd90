package delivery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// What is accepted is never dropped, so every limit is applied here, before that.
const (
	// maxWaiting requests for a round mean that the section is not keeping up.
	maxWaiting = 2048
	// Calls that overtook the one before wait a little for it.
	earlyFor   = time.Second
	earlyBytes = 8 << 20
	// A full mailbox is asked again this often, for as long as someone wants to write to it.
	fullRefresh = 2 * time.Second
	maxFull     = 1 << 14
	// spoiltWork is charged for each message of a batch that turns out to be forged or in conflict. It is far more than
	// the checking took, since a long batch holds up everyone's turn, and no honest client sends such a one twice.
	spoiltWork = 20 * quota.Signature
	// resendWork is for the two rounds that a message may take again.
	resendWork = 2 * time.Millisecond
)

type entrance struct {
	diskBytes int64

	early map[stream.Slot][]*earlySend
	full  map[address.Address]*fullMailbox
}

type earlySend struct {
	id      call.ID
	request call.Send
	host    quota.Host
	cancel  func()
}

type fullMailbox struct {
	stream mail.Stream // whose receipt said so
	asked  time.Time
}

// send is a client's call that awaits its receipt.
type send struct {
	id       call.ID
	last     uint64
	count    int
	known    chain.Known
	accepted bool
}

func newEntrance(diskBytes int64) entrance {
	return entrance{diskBytes: diskBytes, early: map[stream.Slot][]*earlySend{}, full: map[address.Address]*fullMailbox{}}
}

// Send takes messages from a client.
func (d *Desk) Send(id call.ID, request call.Send) {
	if err := d.check(request.Messages); err != nil {
		d.refuse(id, request, err)
		return
	}
	d.admit(id, d.Env.Cause.Host, request)
	d.admitEarly(stream.SlotOf(mail.Outbox, request.Messages[0].Stream))
}

func (d *Desk) refuse(id call.ID, request call.Send, err error) {
	d.Env.Counters.Refused += uint64(len(request.Messages))
	d.Env.Refuse(id, err)
}

// check finds what is wrong with a batch as a whole. The last signature covers all of it, through
// the chain of hashes, so the others are checked only once it is clear that they will be stored.
func (d *Desk) check(messages []mail.Message) error {
	if len(messages) == 0 {
		return fmt.Errorf("%w: there are no messages", mail.ErrGap)
	}
	s, last := messages[0].Stream, len(messages)-1
	if err := d.serves(mail.AddressOf(s.Sender)); err != nil {
		return err
	}
	// This comes before the signatures, since under overload it is most of what a node does.
	closed := !d.welcomes() && !d.carries(stream.SlotOf(mail.Outbox, s)) && !d.modest(d.Env.Cause.Host, messages)
	if closed && messages[last].Number() > d.Ledger.Get(mail.Outbox, s).Head.Number {
		return fmt.Errorf("%w: it is not keeping up", mail.ErrOverloaded)
	}
	d.Env.Charge(d.Env.Cause.Host, quota.Signature+quota.Lookup*time.Duration(last))
	for i := range last {
		if next := &messages[i+1]; next.Stream != s || next.After != messages[i].Position(d.Env.Net) {
			_, err := d.Ledger.Check(&messages[i])
			return cmp.Or(err, fmt.Errorf("%w: the messages do not follow one another", mail.ErrGap))
		}
	}
	return d.verify(messages[last:])
}

// verify checks the signatures of some messages, before any is taken.
func (d *Desk) verify(messages []mail.Message) error {
	d.Ledger.Vet(&stream.Update{Stream: messages[0].Stream, Messages: messages})
	for i := range messages {
		if _, err := d.Ledger.Check(&messages[i]); err != nil {
			return err
		}
	}
	return nil
}

func (d *Desk) admit(id call.ID, host quota.Host, request call.Send) {
	messages := request.Messages
	entry := d.Ledger.Get(mail.Outbox, messages[0].Stream)
	if messages[0].After.Number > entry.Head.Number {
		d.postpone(entry.Slot(), id, request)
		return
	}
	before, last := entry.Head.Number, messages[len(messages)-1].Number()
	fresh := messages[min(before, last)-messages[0].After.Number:]
	err := d.room(host, entry, fresh)
	if err == nil {
		entry, err = d.take(host, entry, messages, fresh)
	}
	if err == nil && entry.Forked && last > entry.Released.Number {
		err = fmt.Errorf("%w, so the stream is closed; open another", mail.ErrConflict)
	}
	if err != nil {
		d.refuse(id, request, err)
		return
	}
	d.await(entry, host, &send{id: id, last: last, count: len(messages), known: request.Known}, before)
}

// take puts the fresh ones among a host's messages in their outbox, and returns it as it then is.
func (d *Desk) take(host quota.Host, old *stream.Entry, messages, fresh []mail.Message) (entry *stream.Entry, err error) {
	if len(fresh) > 0 {
		err = d.verify(fresh)
	}
	if err == nil {
		entry, err = d.Ledger.Apply(&stream.Update{Stream: old.Stream, Messages: messages}, mail.Position{})
		d.Book.Charge(d.Book.Own(), old, entry)
	}
	count := time.Duration(len(fresh))
	if err != nil {
		d.Env.Charge(host, count*spoiltWork)
		return nil, err
	}
	if len(fresh) > 0 {
		d.Env.Charge(host, -usefulCall-count*quota.Lookup-2*quota.Bytes(sizeOf(fresh)))
		d.hosts.attribute(d.errand(entry.Slot(), entry.Stream), host)
	}
	if old.Head.Number == 0 {
		d.hosts.opened(d.Env.Now, host)
	}
	return entry, nil
}

// Receipt tells a sender what has become of a message. It sets off no work, so a
// receipt is served as it is, even if only a resend could get one that still counts.
func (d *Desk) Receipt(id call.ID, request call.Receipt) {
	err := d.serves(request.Stream.Owner(mail.Outbox))
	if err == nil && request.Pass.Holder != request.Stream.Sender {
		err = fmt.Errorf("%w: the pass is not the sender's", mail.ErrSignature)
	} else if err == nil {
		err = d.showPass(&request.Pass)
	}
	if err != nil {
		d.Env.Refuse(id, err)
		return
	}
	switch entry := d.Ledger.Get(mail.Outbox, request.Stream); {
	case request.Number > entry.Head.Number && !d.paused():
		d.Env.Refuse(id, fmt.Errorf("%w: it has not heard of that message", mail.ErrGap))
	case entry.Attestation == nil || request.Number > entry.Attestation.Position.Number:
		d.Env.Refuse(id, mail.ErrPending)
	default:
		d.Env.Reply(id, call.Delivered{Attestation: *entry.Attestation, Proof: d.proof(entry.Attestation, request.Known)}, true)
	}
}

// paused reports whether a handover may be holding up rounds, or has only just stopped doing so.
// It then says nothing against a member that the others have not heard of a message that it took.
func (d *Desk) paused() bool {
	own, serving := d.Atlas.Serving()
	return !serving || (d.Env.Now.Sub(d.servedSince) < time.Second && d.Atlas.Age(own.Key) < time.Minute)
}

// await has a call answered by a receipt. The outbox held the messages up to before already.
func (d *Desk) await(entry *stream.Entry, host quota.Host, s *send, before uint64) {
	e := d.errand(entry.Slot(), entry.Stream)
	e.sends, d.sends[s.id] = append(e.sends, s), e
	if receipt := entry.Attestation; receipt != nil && s.last <= entry.Released.Number && d.usable(receipt, s.known) {
		d.deliver(e, receipt, nil)
		d.retire(e)
		return
	}
	if s.last <= before {
		d.Env.Charge(host, resendWork)
	}
	if e.carrying || s.last > before || (d.hasRoom(0) && (!d.congested() || d.Env.Now.Sub(e.since) >= stuckAfter)) {
		d.adopt(e, entry, before)
	} else if e.lane == nil && !e.queued && !e.timer.Running() {
		d.watch(e) // a resend may not be refused, but it need not be hurried
	}
}

// usable reports whether a receipt from before would still satisfy a client.
func (d *Desk) usable(receipt *mail.Attestation, known chain.Known) bool {
	newer := func(head chain.Ref) bool {
		return head.Prefix.Overlaps(receipt.Key.Prefix) && head.Generation > receipt.Key.Generation
	}
	return !slices.ContainsFunc(known.Heads, newer) && d.Atlas.Attested(receipt) == nil
}

// room says why new messages cannot be taken, if they cannot.
func (d *Desk) room(host quota.Host, entry *stream.Entry, fresh []mail.Message) error {
	if len(fresh) == 0 {
		return nil
	}
	// Headers do not count against the window, since a client's reckoning leaves them out.
	size := entry.Bytes - int64(entry.Held()*stream.Size(&mail.Message{}))
	for i := range fresh {
		size += int64(len(fresh[i].Payload))
	}
	switch {
	case entry.Held()+len(fresh) > mail.Window || size > mail.WindowBytes:
		return mail.ErrWindowFull
	case d.mailboxFull(entry.Stream.Recipient):
		return mail.ErrMailboxFull
	case (!d.Book.Open(len(d.Atlas.Own().Roster)) || d.Rounds.Waiting() >= maxWaiting) && !d.modest(host, fresh):
		return fmt.Errorf("%w: too many messages await their receipts", mail.ErrOverloaded)
	case d.Ledger.Bytes() >= d.diskBytes:
		return fmt.Errorf("%w: this node's disk allowance is used up", mail.ErrOverloaded)
	case entry.Head.Number > 0:
		return nil
	}
	return d.hosts.mayOpen(d.Env.Now, host)
}

// mailboxFull goes by the last receipt seen, and has it reissued now and then to see if that still holds.
func (d *Desk) mailboxFull(recipient address.Address) bool {
	m, full := d.full[recipient]
	if !full || d.Env.Now.Sub(m.asked) < fullRefresh {
		return full
	}
	entry := d.Ledger.Get(mail.Outbox, m.stream)
	if entry.Head.Number == 0 || entry.Forked || d.serves(m.stream.Owner(mail.Outbox)) != nil {
		delete(d.full, recipient)
		return false
	}
	m.asked = d.Env.Now
	d.adopt(d.errand(entry.Slot(), entry.Stream), entry, entry.Head.Number)
	return true
}

func (d *Desk) noteFullness(receipt *mail.Attestation) {
	if recipient := receipt.Stream.Recipient; !receipt.Full {
		delete(d.full, recipient)
	} else if len(d.full) < maxFull {
		d.full[recipient] = &fullMailbox{stream: receipt.Stream, asked: d.Env.Now}
	}
}

func (d *Desk) postpone(slot stream.Slot, id call.ID, request call.Send) {
	early := &earlySend{id: id, request: request, host: d.Env.Cause.Host}
	giveUp := func() {
		d.unpostpone(slot, early)
		d.refuse(id, request, mail.ErrGap)
	}
	early.cancel = d.delay(sizeOf(request.Messages), func() {
		if first := request.Messages[0]; first.After.Number <= d.Ledger.Get(mail.Outbox, first.Stream).Head.Number {
			d.unpostpone(slot, early)
			d.Send(id, request) // the gap was filled through another member
			return
		}
		d.Repair.Nudge() // or it may be this node that missed something
		giveUp()
	}, giveUp)
	if early.cancel == nil {
		d.refuse(id, request, mail.ErrGap)
		return
	}
	d.early[slot] = append(d.early[slot], early)
}

func (d *Desk) unpostpone(slot stream.Slot, early *earlySend) {
	early.cancel()
	if d.early[slot] = slices.DeleteFunc(d.early[slot], func(other *earlySend) bool { return other == early }); len(d.early[slot]) == 0 {
		delete(d.early, slot)
	}
}

func (d *Desk) admitEarly(slot stream.Slot) {
	for len(d.early[slot]) > 0 {
		entry, ok := d.Ledger.At(slot)
		i := slices.IndexFunc(d.early[slot], func(early *earlySend) bool {
			return ok && early.request.Messages[0].After.Number <= entry.Head.Number
		})
		if i < 0 {
			return
		}
		early := d.early[slot][i]
		d.unpostpone(slot, early)
		d.admit(early.id, early.host, early.request)
	}
}
