package space

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Finished streams are closed from these many quarters of a part. That is short of crowded by what arrives at the
// target's rate while they go, with room to spare: an outbox takes two keys to go, and an inbox about ten.
const (
	outboxesShortAt = 4*outboxesCrowdedAt - 2
	inboxesShortAt  = 4*crowdedAt - 4
)

// finished is how much of the disk the finished boxes of each epoch take, for outboxes and for inboxes.
type finished [2]map[mail.Epoch]int64

func (a *Accounts) countFinished(e *stream.Entry, sign int) {
	if e.Finished() {
		add(a.finished[e.Box], a.ledger.Closure.Date(e), int64(sign)*(e.Overhead()-e.HashBytes()))
	}
	if e.Ends > stream.Due {
		a.ending += sign
	}
}

// Ending returns how many inboxes wait for their certificates to expire.
func (a *Accounts) Ending() int { return a.ending }

// Shortage returns the epoch before which the finished boxes of one kind must go for this node to have room,
// or zero. It spares a quarter of a part of them, since it is then not they that fill the disk.
func (a *Accounts) Shortage(box mail.Box) (before mail.Epoch) {
	quarter := a.part() / 4
	excess := a.outboxes - a.hashes - outboxesShortAt*quarter
	if box == mail.Inbox {
		excess = a.inboxes - inboxesShortAt*quarter
	}
	if excess <= 0 {
		return 0
	}
	spare := -quarter
	for _, bytes := range a.finished[box] {
		spare += bytes
	}
	excess = min(excess, spare)
	for _, epoch := range slices.Sorted(maps.Keys(a.finished[box])) {
		if excess > 0 {
			before, excess = epoch+1, excess-a.finished[box][epoch]
		}
	}
	return before
}

// shortageFor is how long a member's word of its shortage counts. It repeats that every few seconds.
const shortageFor = time.Minute

// Shortage is what a member has last said of its room.
type Shortage struct {
	Before   [2]mail.Epoch // as Accounts.Shortage has them
	Refusing bool
	At       time.Time
}

// Shortages are those of the section's members. They outlast a key, since keys may change faster than they are told.
type Shortages map[quorum.PublicKey]Shortage

// Shed forgets those that have not been repeated.
func (s Shortages) Shed(now time.Time) {
	maps.DeleteFunc(s, func(_ quorum.PublicKey, said Shortage) bool { return now.Sub(said.At) > shortageFor })
}

// Agreed returns the epoch before which over a third of some members want the boxes of one kind to go.
// So many include an honest one, and fewer cannot keep a quorum from taking mail.
func (s Shortages) Agreed(roster quorum.Roster, box mail.Box) mail.Epoch {
	wanted := make([]mail.Epoch, len(roster))
	for seat, member := range roster {
		wanted[seat] = s[member].Before[box]
	}
	slices.Sort(wanted)
	return wanted[len(wanted)-roster.Witnesses()]
}

// Refusing counts those of some members that refuse mail.
func (s Shortages) Refusing(roster quorum.Roster) (count int) {
	for _, member := range roster {
		if s[member].Refusing {
			count++
		}
	}
	return count
}

// Closer returns the one member that runs the rounds about closing under a key. A bad one only costs that key's time.
func Closer(key chain.Trusted) quorum.PublicKey {
	return key.Roster[binary.BigEndian.Uint64(key.Ref.ID[:])%uint64(len(key.Roster))]
}
