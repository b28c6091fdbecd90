package convert

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func encodeRoom(r *call.Room) *pb.Room {
	part := func(a call.Allowance) *pb.Allowance { return &pb.Allowance{Used: a.Used, Limit: a.Limit} }
	moment := func(t time.Time) *timestamppb.Timestamp {
		if t.IsZero() {
			return nil
		}
		return timestamppb.New(t)
	}
	return &pb.Room{
		Inboxes: part(r.Inboxes), Outboxes: part(r.Outboxes), Waiting: part(r.Waiting), Refusal: r.Refusal,
		RemembersSince: moment(r.Remembers), Unread: r.Unread, FullAt: moment(r.FullAt), IdleBefore: moment(r.IdleBefore),
	}
}

func decodeRoom(r *pb.Room) call.Room {
	part := func(a *pb.Allowance) call.Allowance { return call.Allowance{Used: a.GetUsed(), Limit: a.GetLimit()} }
	moment := func(t *timestamppb.Timestamp) time.Time {
		if t == nil {
			return time.Time{}
		}
		return t.AsTime()
	}
	return call.Room{
		Inboxes: part(r.GetInboxes()), Outboxes: part(r.GetOutboxes()), Waiting: part(r.GetWaiting()),
		Refusal: r.GetRefusal(), Remembers: moment(r.GetRemembersSince()),
		Unread: r.GetUnread(), FullAt: moment(r.GetFullAt()), IdleBefore: moment(r.GetIdleBefore()),
	}
}
