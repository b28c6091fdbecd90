package call

import "time"

// Allowance is one part of a node's disk.
type Allowance struct {
	Used int64 `json:"used_bytes"`
	// Limit is the use from which the node refuses some mail.
	Limit int64 `json:"limit_bytes"`
}

// Room is how much of its disk a node has used, and what its section has done about that.
type Room struct {
	Inboxes  Allowance `json:"inboxes"`
	Outboxes Allowance `json:"outboxes"`
	Waiting  Allowance `json:"waiting"` // for mail that awaits its receipt
	// Unread is the part of Inboxes that only readers can free.
	Unread int64 `json:"unread_bytes"`
	// FullAt is when that will reach the inboxes' limit, at its pace of the last day or two. It may be zero.
	FullAt time.Time `json:"full_at,omitzero"`
	// IdleBefore, unless zero, says that mailboxes which have not been read since then have lost their claim to room.
	IdleBefore time.Time `json:"idle_before,omitzero"`
	// Remembers is the time from which the section has forgotten no stream, or zero if it has forgotten none at all.
	Remembers time.Time `json:"remembers_since,omitzero"`
	// Refusal says which mail is refused for lack of room, and why. It is empty if none is.
	Refusal string `json:"refusal,omitempty"`
}
