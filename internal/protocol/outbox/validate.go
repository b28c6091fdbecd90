package outbox

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// validator finds the reasons for which a call is refused at once.
type validator struct {
	view
	limits *limits

	hosts hosts
}

// consecutive checks that messages are a run of one stream, whose outbox is here.
func (v *validator) consecutive(messages []mail.Message) error {
	if len(messages) == 0 {
		return fmt.Errorf("%w: there are no messages", mail.ErrGap)
	}
	s := messages[0].Stream
	if err := v.Serves(s.Owner(mail.Outbox)); err != nil {
		return err
	}
	if err := v.Ledger.Closure.Refuses(v.Ledger.Get(mail.Outbox, s)); err != nil {
		return err
	}
	for i := range len(messages) - 1 {
		if next := &messages[i+1]; next.Stream != s || next.After != messages[i].Position(v.Env.Net) {
			_, err := v.Ledger.Signatures.Check(&messages[i])
			return cmp.Or(err, fmt.Errorf("%w: the messages do not follow one another", mail.ErrGap))
		}
	}
	return nil
}

// authentic checks a client's signatures. The last covers all of a run, through the
// chain of hashes, so the others are checked only if they are new and there is room for them.
func (v *validator) authentic(s *send) error {
	entry := v.Ledger.Get(mail.Outbox, s.messages[0].Stream)
	if first := &s.messages[0]; first.Rank == mail.Unranked { // it only asks for its receipt
		if _, err := first.CheckUnranked(v.Env.Net); err != nil {
			return err
		}
		if entry.Released.Number < first.Number() {
			return fmt.Errorf("%w: the first has no rank, and no receipt here", mail.ErrGap)
		}
		if s.count == 1 {
			return nil
		}
	}
	if err := v.verify(s.messages[s.count-1:]); err != nil {
		return err
	}
	if s.messages[s.count-1].Number() > entry.Certain().Number && v.Space.Removed(entry.Stream.Grant) {
		return mail.ErrRemoved
	}
	if _, outranked := v.outranked(entry, s.messages); outranked && !s.handedBack {
		return mail.ErrOutranked
	}
	fresh := freshOf(entry, s.messages)
	if len(fresh) == 0 {
		return nil
	}
	if err := v.room(s, entry, fresh); err != nil {
		return err
	}
	if err := v.verify(fresh[:len(fresh)-1]); err != nil {
		v.Env.Charge(s.host, time.Duration(len(fresh))*spoiltWork)
		return err
	}
	v.Env.Charge(s.host, time.Duration(len(fresh)-1)*quota.Signature)
	s.refund = delivery.UsefulCall + time.Duration(len(fresh))*(quota.Lookup+quota.Signature) + 2*quota.Bytes(delivery.SizeOf(fresh))
	if fresh[0].Number() == 1 {
		return v.hosts.open(v.Env.Now, s.host)
	}
	return nil
}

// verify checks the signatures of some messages, before any is taken.
func (v *validator) verify(messages []mail.Message) error {
	if len(messages) > 0 {
		v.Ledger.Signatures.Vet(&stream.Update{Stream: messages[0].Stream, Messages: messages})
	}
	for i := range messages {
		if _, err := v.Ledger.Signatures.Check(&messages[i]); err != nil {
			return err
		}
	}
	return nil
}

// room says why new messages cannot be taken, if they cannot.
func (v *validator) room(s *send, entry *stream.Entry, fresh []mail.Message) error {
	// Headers do not count against the window, since a client's reckoning leaves them out.
	size := entry.Bytes - int64(entry.Held()*stream.Size(&mail.Message{}))
	for i := range fresh {
		size += int64(len(fresh[i].Payload))
	}
	switch {
	case v.Space.Removed(entry.Stream.Grant):
		return mail.ErrRemoved
	case v.Space.DiskFull:
		return errDiskFull
	case entry.Held()+len(fresh) > mail.Window || size > mail.WindowBytes:
		return mail.ErrWindowFull
	case v.limits.outlook.Fit(v.askedAt(s), fresh[:1]) == 0:
		return v.limits.outlook.Refusal(&entry.Stream)
	case !v.Book.Open(len(v.Atlas.Own().Roster), v.Atlas.Head(entry.Stream.Recipient).Prefix):
		return fmt.Errorf("%w: too many messages await their receipts", mail.ErrOverloaded)
	case entry.Empty() && !v.Space.MayOpen(entry.Stream.Sender):
		return errNoStreams
	}
	return nil
}

// freshOf returns those of a run that lie beyond an outbox's head.
func freshOf(entry *stream.Entry, run []mail.Message) []mail.Message {
	held := max(entry.Head.Number, run[0].After.Number) - run[0].After.Number
	return run[min(held, uint64(len(run))):]
}
