package api

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

type refusal struct {
	err    error
	reason pb.Reason
	code   connect.Code
}

func refusals() []refusal {
	return []refusal{
		{mail.ErrTooLarge, pb.Reason_REASON_TOO_LARGE, connect.CodeOutOfRange},
		{mail.ErrSignature, pb.Reason_REASON_SIGNATURE, connect.CodeUnauthenticated},
		{mail.ErrConflict, pb.Reason_REASON_CONFLICT, connect.CodeAlreadyExists},
		{mail.ErrGap, pb.Reason_REASON_GAP, connect.CodeFailedPrecondition},
		{mail.ErrWindowFull, pb.Reason_REASON_WINDOW_FULL, connect.CodeResourceExhausted},
		{mail.ErrMailboxFull, pb.Reason_REASON_MAILBOX_FULL, connect.CodeResourceExhausted},
		{mail.ErrOverloaded, pb.Reason_REASON_OVERLOADED, connect.CodeResourceExhausted},
		{mail.ErrElsewhere, pb.Reason_REASON_ELSEWHERE, connect.CodeNotFound},
		{mail.ErrUnavailable, pb.Reason_REASON_UNAVAILABLE, connect.CodeUnavailable},
		{wire.ErrMalformed, pb.Reason_REASON_MALFORMED, connect.CodeInvalidArgument},
		{mail.ErrPending, pb.Reason_REASON_PENDING, connect.CodeUnavailable},
	}
}

// refuse turns a node's reason into what travels.
func refuse(err error) error {
	for _, r := range refusals() {
		if errors.Is(err, r.err) {
			refused := connect.NewError(r.code, err)
			if detail, err := connect.NewErrorDetail(&pb.Refusal{Reason: r.reason}); err == nil {
				refused.AddDetail(detail)
			}
			return refused
		}
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}

// reasonOf undoes refuse. A stranger's text is kept only if it is short, and free of what a terminal would obey.
func reasonOf(err error) error {
	const longest = 300
	refused, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return err
	}
	reason, text := fmt.Errorf("the node answered %v", refused.Code()), refused.Message()
	for _, detail := range refused.Details() {
		value, _ := detail.Value()
		given, _ := value.(*pb.Refusal)
		for _, r := range refusals() {
			if r.reason == given.GetReason() {
				reason = r.err
			}
		}
	}
	if text == "" || len(text) > longest || strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return reason
	}
	if before, after, found := strings.Cut(text, reason.Error()); found {
		return fmt.Errorf("%s%w%s", before, reason, after)
	}
	return fmt.Errorf("%w: %s", reason, text)
}
