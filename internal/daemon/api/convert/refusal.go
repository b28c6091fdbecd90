package convert

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// Refusal is one reason for which a node turns a request down.
type Refusal struct {
	Err    error
	Reason pb.Reason
	Code   string // as Connect names it
}

// Refusals lists them all.
func Refusals() []Refusal { return slices.Clone(refusals) }

var refusals = []Refusal{
	{mail.ErrTooLarge, pb.Reason_REASON_TOO_LARGE, "out_of_range"},
	{mail.ErrSignature, pb.Reason_REASON_SIGNATURE, "unauthenticated"},
	{mail.ErrConflict, pb.Reason_REASON_CONFLICT, "already_exists"},
	{mail.ErrGap, pb.Reason_REASON_GAP, "failed_precondition"},
	{mail.ErrWindowFull, pb.Reason_REASON_WINDOW_FULL, "resource_exhausted"},
	{mail.ErrMailboxFull, pb.Reason_REASON_MAILBOX_FULL, "resource_exhausted"},
	{mail.ErrOverloaded, pb.Reason_REASON_OVERLOADED, "resource_exhausted"},
	{mail.ErrElsewhere, pb.Reason_REASON_ELSEWHERE, "not_found"},
	{mail.ErrUnavailable, pb.Reason_REASON_UNAVAILABLE, "unavailable"},
	{wire.ErrMalformed, pb.Reason_REASON_MALFORMED, "invalid_argument"},
	{mail.ErrPending, pb.Reason_REASON_PENDING, "unavailable"},
	{mail.ErrRemoved, pb.Reason_REASON_REMOVED, "permission_denied"},
	{mail.ErrDevices, pb.Reason_REASON_DEVICES, "failed_precondition"},
	{mail.ErrOutranked, pb.Reason_REASON_OUTRANKED, "failed_precondition"},
}

// RefusalOf returns the refusal that an error wraps, if there is one.
func RefusalOf(err error) (Refusal, bool) {
	for _, r := range refusals {
		if errors.Is(err, r.Err) {
			return r, true
		}
	}
	return Refusal{}, false
}

// DecodeRefusal returns the error for a member's signed refusal of a Send.
func DecodeRefusal(r *pb.Refusal) error {
	if r.GetReason() == pb.Reason_REASON_MAILBOX_FULL && r.GetNotRead() {
		return mail.ErrNotRead
	}
	return DecodeFailure(r.GetReason(), r.GetText(), errors.New("the member refused"))
}

// DecodeFailure returns the error with which a node ended a call. It wraps unknown if the reason is none of ours.
// A stranger's text is kept only if it is short, and free of what a terminal would obey.
func DecodeFailure(given pb.Reason, text string, unknown error) error {
	const longest = 300
	reason := unknown
	for _, r := range refusals {
		if r.Reason == given {
			reason = r.Err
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
