package closing

import (
	"fmt"
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// refusingFor is how long a member's word counts that it refuses mail. It repeats that at each Tick.
const refusingFor = time.Minute

// Room returns the node's, for its status. A node that has room refuses mail too, if too few others have for a quorum.
func (c *Closing) Room() call.Room {
	room, since, roster := c.Space.Use(), c.Ledger.Horizon().Since, c.Atlas.Own().Roster
	room.Remembers = max(since[mail.Outbox], since[mail.Inbox]).Start(c.Env.Net)
	if room.Refusal == "" && len(c.refusing) > len(roster)-roster.Quorum() {
		room.Refusal = fmt.Sprintf("%d other members have no room for new senders' mail", len(c.refusing))
	}
	return room
}

func (c *Closing) noteRefusing(member quorum.PublicKey, refusing bool) {
	if refusing {
		c.refusing[member] = c.Env.Now
	} else {
		delete(c.refusing, member)
	}
}

func (c *Closing) shedRefusing() {
	maps.DeleteFunc(c.refusing, func(_ quorum.PublicKey, said time.Time) bool {
		return c.Env.Now.Sub(said) > refusingFor
	})
}
