package space

import "github.com/lanternet/lanternet/internal/protocol/call"

// Use returns how much of each part of the disk is taken, and what the node refuses because of that.
func (a *Accounts) Use() call.Room {
	room := call.Room{
		Inboxes:  call.Allowance{Used: a.inboxes, Limit: a.Claims.open()},
		Outboxes: call.Allowance{Used: a.outboxes, Limit: outboxesCrowdedAt * a.part()},
		Waiting:  call.Allowance{Used: a.waiting, Limit: a.limits.Waiting()},
	}
	switch {
	case a.DiskFull:
		room.Refusal = "this node's disk has no room for new mail"
	case room.Outboxes.Used >= room.Outboxes.Limit:
		room.Refusal = "this node's outboxes have no room for new senders"
	case a.Crowded():
		room.Refusal = "this node's inboxes have no room for new senders' mail"
	}
	return room
}
