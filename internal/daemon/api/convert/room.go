package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func encodeRoom(r *call.Room) *pb.Room {
	part := func(a call.Allowance) *pb.Allowance { return &pb.Allowance{Used: a.Used, Limit: a.Limit} }
	room := &pb.Room{Inboxes: part(r.Inboxes), Outboxes: part(r.Outboxes), Waiting: part(r.Waiting), Refusal: r.Refusal}
	if !r.Remembers.IsZero() {
		room.RemembersSince = timestamppb.New(r.Remembers)
	}
	return room
}

func decodeRoom(r *pb.Room) call.Room {
	part := func(a *pb.Allowance) call.Allowance { return call.Allowance{Used: a.GetUsed(), Limit: a.GetLimit()} }
	room := call.Room{
		Inboxes: part(r.GetInboxes()), Outboxes: part(r.GetOutboxes()), Waiting: part(r.GetWaiting()),
		Refusal: r.GetRefusal(),
	}
	if r.GetRemembersSince() != nil {
		room.Remembers = r.GetRemembersSince().AsTime()
	}
	return room
}
