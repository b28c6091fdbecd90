package poll

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// A reader acknowledges mail only once a quorum has said, after the application was done with that mail, that the
// reader's list of devices is still the section's. So no member, lagging or hostile, is ever given the means to drop
// mail that waits for a device which was added before.
//
// A first reader's list is only its own while the section has no room for its rule. Members then grant the mailbox to
// one such reader. The grant need last only until its first acknowledgement, which names its list in the section's
// state.

// grantsKept is how many of the latest grants a member remembers at least, and half as many as at most.
const grantsKept = 1 << 15

// grant is a mailbox without a list, given to the reader that goes by some version.
type grant struct {
	version uint64
	until   time.Time
}

type grants struct{ newer, older map[address.Address]grant }

// give grants a mailbox to a device's list, and reports false if it is another's.
func (g *grants) give(recipient address.Address, device mail.Device, now time.Time) bool {
	version := binary.BigEndian.Uint64(device.List[:]) + uint64(device.Of)
	for _, given := range []grant{g.newer[recipient], g.older[recipient]} {
		if now.Before(given.until) && given.version != version {
			return false
		}
	}
	if g.newer == nil || len(g.newer) >= grantsKept {
		g.newer, g.older = map[address.Address]grant{}, g.newer
	}
	g.newer[recipient] = grant{version, now.Add(call.GrantFor)}
	return true
}

// takesDevice reports whether a question's device goes by the asker's list, as far as this member knows. The zero
// Device has no list, but must hear that devices have cursors, in case it stands for one that has yet to find its place.
func (ps *Polls) takesDevice(q *call.Question) bool {
	asker := q.Owner()
	switch {
	case q.Device == mail.Device{}:
		for _, s := range q.Streams {
			if len(ps.Ledger.Get(mail.Inbox, s).Cursors) > 0 {
				return false
			}
		}
		return true
	case ps.Space.HasList(asker):
		return ps.Space.CheckDevice(asker, q.Device) == nil
	case ps.Space.ReadByAnother(asker, q.Device):
		return false
	}
	return !q.Claims || ps.grants.give(asker, q.Device, ps.Env.Now)
}
