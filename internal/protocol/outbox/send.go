package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// spoiltWork is charged for each message of a batch that turns out to be forged or in conflict. It is far more than
	// the checking took, since a long batch holds up everyone's turn, and no honest client sends such a one twice.
	spoiltWork = 20 * quota.Signature
)

var errForked = fmt.Errorf("%w, so the stream is closed; open another", mail.ErrConflict)

// sendState is how far a send has come. It only moves down this list, but for a return to a queue after a wait or a change of leader, or after a handover has rolled its outbox back.
type sendState uint8

const (
	held      sendState = iota // it waits for this node to have credit with its leader
	forwarded                  // the leader has been given it
	queued                     // it waits at this node's entrance
	early                      // it has overtaken the call before it, and waits a little for that
	inquiring                  // it waits to hear whether its recipient has room
	taken                      // it is in this node's outbox, and awaits the certificate
	accepted                   // it has the certificate, and awaits the receipt
	ended
)

// send is some messages for which a client waits, here or at the member that has forwarded them.
type send struct {
	errand   *errand
	state    sendState
	since    time.Time
	answered time.Time      // when its inquiry was, if it made one
	messages []mail.Message // until they are accepted
	earlier  []mail.Message // those that lead to an unconfirmed release, until the receipt
	hold     quota.Hold     // for those
	last     uint64
	count    int
	refund   time.Duration // is its host's once the messages are accepted, if they were new
	known    chain.Known   // what the asker knows of the recipient's section
	proved   bool          // its client has since been sent what that lacks
	recount  *mail.Header  // of its one message, if it asks for that
	timer    env.Timer

	// A client's call has an ID and a host, and a forwarded one the member that it came by.
	id       call.ID
	host     quota.Host
	via      quorum.PublicKey
	address  uint64 // stands for the host, in either case
	trial    bool   // that member wants this one to try its leader with it
	timed    bool   // or judges this one by it
	told     bool   // the asker knows that it has to wait
	toldFull bool
	toldKept bool // the asker has the word of a quorum that it keeps the certificate

	leader    quorum.PublicKey // to which it has been forwarded, and that may be blamed for it
	passed    time.Time        // when it was
	forwards  int              // to how many leaders it has been given
	plain     bool             // it is small, and follows a message that has its receipt
	deferred  bool             // that leader has said why it waits
	delay     peer.Delay       // and this was why
	blocked   *address.Prefix  // the destination that it counts against, if that was
	led       bool             // this node has queued it because it was the leader itself
	overruled bool             // this node has stopped waiting for the leader
	starved   bool             // and had waited in vain for its turn
}

func (s *send) remote() bool { return s.via != quorum.PublicKey{} }

// awaits reports whether an outbox's attestation is news to a send's asker.
func (s *send) awaits(a *mail.Attestation) bool {
	return s.last <= a.Position.Number && (s.state < accepted || a.Kept && !s.toldKept)
}

// move is the only way in which a send's state changes.
func (o *Outbox) move(s *send, state sendState) {
	if s.state == forwarded {
		o.credit.refund(o.Env.Now, s)
	}
	if s.state = state; state == forwarded {
		o.credit.spend(s, o.destination(s.errand))
	}
}

// Send takes messages from a client.
func (o *Outbox) Send(id call.ID, request call.Send) {
	host := o.Env.Cause.Host
	s := &send{id: id, host: host, address: host.Hash(), messages: request.Messages, count: len(request.Messages), known: request.Known}
	o.Env.Charge(host, quota.Signature+quota.Lookup*time.Duration(max(s.count-1, 0)))
	err := o.consecutive(s.messages)
	if err == nil && request.Recount && s.count > 1 {
		err = fmt.Errorf("%w: a recount takes one message", wire.ErrMalformed)
	}
	if err == nil && request.Capped && len(freshOf(o.Ledger.Get(mail.Outbox, s.messages[0].Stream), s.messages)) > 0 {
		err = fmt.Errorf("%w: it has used up its bandwidth", mail.ErrUnavailable)
	}
	if err == nil {
		err = o.authentic(s)
	}
	if err != nil {
		o.Env.Counters.Refused += uint64(s.count)
		o.Env.Refuse(id, err)
		return
	}
	if request.Recount {
		s.recount = &mail.Headers(s.messages[0])[0]
	}
	o.sends[id] = s
	o.receive(s)
}

// consecutive checks that messages are a run of one stream, whose outbox is here.
func (o *Outbox) consecutive(messages []mail.Message) error {
	if len(messages) == 0 {
		return fmt.Errorf("%w: there are no messages", mail.ErrGap)
	}
	s := messages[0].Stream
	if err := o.Serves(mail.AddressOf(s.Sender)); err != nil {
		return err
	}
	if err := o.Ledger.Closure.Refuses(o.Ledger.Get(mail.Outbox, s)); err != nil {
		return err
	}
	for i := range len(messages) - 1 {
		if next := &messages[i+1]; next.Stream != s || next.After != messages[i].Position(o.Env.Net) {
			_, err := o.Ledger.Signatures.Check(&messages[i])
			return cmp.Or(err, fmt.Errorf("%w: the messages do not follow one another", mail.ErrGap))
		}
	}
	return nil
}

// authentic checks a client's signatures. The last covers all of a run, through the
// chain of hashes, so the others are checked only if they are new and there is room for them.
func (o *Outbox) authentic(s *send) error {
	entry := o.Ledger.Get(mail.Outbox, s.messages[0].Stream)
	if first := &s.messages[0]; first.Rank == mail.Unranked { // it only asks for its receipt
		if _, err := first.CheckUnranked(o.Env.Net); err != nil {
			return err
		}
		if entry.Released.Number < first.Number() {
			return fmt.Errorf("%w: the first has no rank, and no receipt here", mail.ErrGap)
		}
		if s.count == 1 {
			return nil
		}
	}
	if err := o.verify(s.messages[s.count-1:]); err != nil {
		return err
	}
	fresh := freshOf(entry, s.messages)
	if len(fresh) == 0 {
		return nil
	}
	if _, outranked := o.Ledger.Outranked(entry, &s.messages[0]); outranked {
		return mail.ErrOutranked
	}
	if err := o.room(s, entry, fresh); err != nil {
		return err
	}
	if err := o.verify(fresh[:len(fresh)-1]); err != nil {
		o.Env.Charge(s.host, time.Duration(len(fresh))*spoiltWork)
		return err
	}
	o.Env.Charge(s.host, time.Duration(len(fresh)-1)*quota.Signature)
	s.refund = delivery.UsefulCall + time.Duration(len(fresh))*(quota.Lookup+quota.Signature) + 2*quota.Bytes(delivery.SizeOf(fresh))
	if fresh[0].Number() == 1 {
		return o.hosts.open(o.Env.Now, s.host)
	}
	return nil
}

// verify checks the signatures of some messages, before any is taken.
func (o *Outbox) verify(messages []mail.Message) error {
	if len(messages) > 0 {
		o.Ledger.Signatures.Vet(&stream.Update{Stream: messages[0].Stream, Messages: messages})
	}
	for i := range messages {
		if _, err := o.Ledger.Signatures.Check(&messages[i]); err != nil {
			return err
		}
	}
	return nil
}

// freshOf returns those of a run that lie beyond an outbox's head.
func freshOf(entry *stream.Entry, run []mail.Message) []mail.Message {
	held := max(entry.Head.Number, run[0].After.Number) - run[0].After.Number
	return run[min(held, uint64(len(run))):]
}

// receive starts on a send. A second copy of a message joins the first, or gets the stored answer.
func (o *Outbox) receive(s *send) {
	entry := o.Ledger.Get(mail.Outbox, s.messages[0].Stream)
	e := o.errand(entry.Slot(), entry.Stream)
	s.errand, s.since, s.last = e, o.Env.Now, s.messages[s.count-1].Number()
	e.sends = append(e.sends, s)
	s.hold.Evicted = func() { o.refuse(s, delivery.ErrCrowded) }
	for !o.waiting.Take(asker{s.via, s.host}, &s.hold, delivery.CallBytes+delivery.SizeOf(s.messages)) {
		victim := o.displaced(s)
		if o.refuse(victim, delivery.ErrCrowded); victim == s {
			return
		}
	}
	s.earlier = o.earlier(entry, s.messages)
	if s.last > entry.Head.Number {
		o.route(s)
		return
	}
	if err := o.store(s); err != nil { // nothing is new, so this only looks for a conflict
		o.refuse(s, err)
		return
	}
	if receipt := entry.Attestation; receipt != nil && s.last <= entry.Released.Number && o.usable(receipt, s.known) {
		o.deliver(e, receipt, nil)
		o.retire(e)
		return
	}
	o.Env.Charge(s.host, delivery.ResendWork)
	o.route(s)
	if a := e.certificate; a != nil && s.state != ended && a.Position.Number >= s.last && a.Key == o.Atlas.Own().Ref {
		o.accept(e, a)
	}
}

// store puts a send's messages in their outbox.
func (o *Outbox) store(s *send) error {
	old := o.Ledger.Get(mail.Outbox, s.errand.stream)
	if s.recount != nil {
		return o.storeRecounted(s, old)
	}
	return o.apply(s, old)
}

func (o *Outbox) apply(s *send, old *stream.Entry) error {
	entry, err := o.Ledger.Apply(&stream.Update{Stream: old.Stream, Messages: s.messages}, mail.Position{})
	o.Book.Charge(o.Book.Own(), old, entry)
	switch {
	case err != nil:
		o.Env.Charge(s.host, time.Duration(len(freshOf(old, s.messages)))*spoiltWork)
	case entry.Forked && s.last > entry.Certain().Number:
		err = errForked
	}
	return err
}

// accept answers the sends that a certificate covers, which has been checked.
func (o *Outbox) accept(e *errand, a *mail.Attestation) {
	if old := e.certificate; old == nil || a.Position.Number >= old.Position.Number && (a.Position != old.Position || !old.Kept) || a.Key != old.Key {
		e.certificate = a
	}
	var told []quorum.PublicKey
	for _, s := range e.sends {
		if !s.awaits(a) {
			continue
		}
		switch s.toldKept = a.Kept; {
		case !s.remote():
			o.Env.Reply(s.id, call.Accepted{Attestation: *a}, false)
		case !slices.Contains(told, s.via):
			told = append(told, s.via)
			o.Env.Send(chain.Contact{Key: s.via}, &peer.Accepted{Attestation: *a})
		}
		if s.state == accepted {
			continue
		}
		o.Env.Stop(&s.timer)
		if s.earlier == nil {
			o.waiting.Release(&s.hold)
		}
		if !s.remote() {
			o.Env.Counters.Accepted += uint64(s.count)
			o.Env.Charge(s.host, -s.refund)
		}
		if s.state == forwarded && (!s.deferred || s.delay == peer.Slow) {
			o.credit.widen()
		}
		if s.state == forwarded {
			o.awaitReceipt(s)
		}
		o.move(s, accepted)
		s.messages, s.refund = nil, 0
	}
}

// wait tells the asker why a send is not accepted yet, unless that would be no news.
func (o *Outbox) wait(s *send, why peer.Delay) {
	switch full := why == peer.Full; {
	case s.state >= accepted:
	case s.remote():
		o.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.errand.stream, Number: s.last, Delay: why})
	case !s.told || full && !s.toldFull:
		s.told, s.toldFull = true, full
		o.Env.Counters.Deferred++
		o.Env.Reply(s.id, call.Waiting{Full: full}, false)
	}
}

// refuse ends a send that has no receipt. A member does not take its leader's word for the reason.
func (o *Outbox) refuse(s *send, reason error) {
	switch {
	case s.state == ended:
		return
	case !s.remote():
		o.Env.Counters.Refused += uint64(s.count)
		o.Env.Refuse(s.id, reason)
	case errors.Is(reason, delivery.ErrCrowded):
		o.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.errand.stream, Number: s.last, Delay: peer.Crowded})
	default:
		o.Env.Send(chain.Contact{Key: s.via}, &peer.Deferred{Stream: s.errand.stream, Number: s.last, Delay: peer.Returned})
	}
	o.end(s)
	o.retire(s.errand)
}

func (o *Outbox) refuseAll(e *errand, reason error, which func(*send) bool) {
	for _, s := range slices.Clone(e.sends) {
		if which(s) {
			o.refuse(s, reason)
		}
	}
}

// end forgets a send.
func (o *Outbox) end(s *send) {
	o.Env.Stop(&s.timer)
	o.waiting.Release(&s.hold)
	o.move(s, ended)
	if s.messages = nil; !s.remote() {
		delete(o.sends, s.id)
	}
	s.errand.sends = slices.DeleteFunc(s.errand.sends, func(other *send) bool { return other == s })
}
