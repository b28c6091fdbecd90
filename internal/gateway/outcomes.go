package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// handOnPoll is how often a caller who waits looks whether the client has been given the message.
const handOnPoll = 250 * time.Millisecond

// await returns a message's record once it has an outcome, or as it is when ctx ends.
// The client lacks a pending message while that waits for room, or is being signed anew.
func (s *sender) await(ctx context.Context, key string) (*record, error) {
	for {
		r, err := s.awaitSending(ctx, key)
		if err != nil || r.State != pending || ctx.Err() != nil {
			return r, err
		}
		_ = pause(ctx, handOnPoll) // the next round sees the end
	}
}

// awaitSending is like await, but waits only while the client has the message.
func (s *sender) awaitSending(ctx context.Context, key string) (*record, error) {
	var trouble error
	value, saved := s.sendings.Load(key)
	if saved {
		sending, patient := value.(*client.Sending), ctx.Err() == nil
		if _, trouble = sending.Delivered(ctx); patient && errors.Is(trouble, errNoReceiptYet) {
			trouble = cmp.Or(s.diagnose(context.WithoutCancel(ctx), sending), trouble)
		}
	}
	if saved && hasEnded(value.(*client.Sending)) {
		if err := s.journal.mustSave(s.client.Records.Sync()); err != nil {
			return nil, err
		}
	}
	if errors.Is(trouble, client.ErrWithdrawn) {
		trouble = errNoReceiptYet // if the key is still pending, its message has been signed anew
	}
	r, err := s.keys.current(key)
	if err != nil || r.State != pending {
		return r, err
	}
	if _, stage := s.keys.inLog(key); stage == keylog.Free && s.keys.keyLog.isFull() {
		trouble = errLogFull
	}
	if !saved || hasEnded(value.(*client.Sending)) {
		defer s.turns.take(r.To)() // the client may yet refuse it, or it is being taken back
	}
	if r, err = s.keys.current(key); err == nil && r.State == pending && trouble != nil {
		r.Reason = trouble.Error()
	}
	return r, err
}

// diagnose says which section lacks a quorum, if one does. That pings every member, so it is done at most once a second.
func (s *sender) diagnose(ctx context.Context, sending *client.Sending) error {
	if !s.diagnosing.TryLock() {
		return nil
	}
	defer time.AfterFunc(time.Second, s.diagnosing.Unlock)
	return s.client.Diagnose(ctx, sending.Message.Stream.Recipient)
}

// follow waits for a pending key's outcome until patience ends.
// Another copy may have delivered a message that is unknown or refused here.
func (s *sender) follow(ctx, patience context.Context, key string) (*record, error) {
	r, err := s.await(patience, key)
	if err == nil && (r.State == unknown || r.State == refused) {
		return s.keys.lookUp(ctx, key)
	}
	return r, err
}
