package closing

import (
	"fmt"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// Room returns the node's, for its status. A node that has room refuses mail too, if too few others have for a quorum.
func (c *Closing) Room() call.Room {
	room, since, roster := c.Space.Use(), c.Ledger.Closure.Horizon().Since, c.Atlas.Own().Roster
	room.Remembers = max(since[mail.Outbox], since[mail.Inbox]).Start(c.Env.Net)
	refusing := c.Space.Shortages.Refusing(roster)
	if room.Refusal == "" && refusing > len(roster)-roster.Quorum() {
		room.Refusal = fmt.Sprintf("%d other members have no room for new senders' mail", refusing)
	}
	return room
}
