package call

import (
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
)

// Headcount says how many of a section's members answer, and how many it needs in order to sign.
type Headcount struct {
	Up      int `json:"up"`
	Members int `json:"members"`
	Needed  int `json:"needed"`
	// Recovering are those of Up that cannot sign.
	Recovering int `json:"recovering,omitempty"`
}

// Short reports whether members are down or recovering, and too many for a quorum.
func (h Headcount) Short() bool { return h.Up-h.Recovering < min(h.Members, h.Needed) }

func (h Headcount) String() string {
	if h.Recovering > 0 {
		return fmt.Sprintf("%d of %d up, %d of those not signing, %d needed", h.Up, h.Members, h.Recovering, h.Needed)
	}
	return fmt.Sprintf("%d of %d up, %d needed", h.Up, h.Members, h.Needed)
}

// Headcount counts the node's section, as the node sees it.
func (s *Status) Headcount() Headcount {
	roster := s.Key.Roster
	return Headcount{Up: len(roster) - s.Down, Members: len(roster), Needed: roster.Quorum(), Recovering: s.Recovering}
}

// AwaitedContacts returns the members that the node waits for, and where they listen.
func (s *Status) AwaitedContacts() (contacts []chain.Contact) {
	for _, member := range s.Members() {
		if slices.Contains(s.Awaited, member.Key) {
			contacts = append(contacts, member.Contact)
		}
	}
	return contacts
}

// Ready reports whether the node has its place, has caught up, and hears a quorum of its section.
// Operators wait for this before they take the next disk away, so the node must hold all that its section keeps.
// Nor is a node ready whose disk has stalled, or whose section lacks room for mail.
func (s *Status) Ready() bool {
	if s.Stalled > 0 {
		return false
	}
	caughtUp := s.Stage.Ready() && s.Lacks == ""
	return caughtUp && !s.Headcount().Short() && s.Room.Refusal == ""
}
