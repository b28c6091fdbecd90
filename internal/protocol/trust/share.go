package trust

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Every member offers stuck mail in its turn, so every member needs the destination's census. The leader finds it
// first, and passes it on. That takes one frame for each member, where a search takes two for each hop, or hundreds
// if it widens. A member that is passed nothing searches for itself.

// ShareMembers passes the census of the distant section at an address to the other members.
func (t *Trust) ShareMembers(place address.Address) {
	head := t.atlas.Head(place)
	if l := t.fetcher.censuses.listed(head); l.census != nil {
		t.env.Mention(t.atlas.Own().Members, &peer.Tell{Key: head.Ref, Census: l.census, Moves: l.moves})
	}
}

// TakeMembers takes a census that the leader has passed on. It must be that of a live key.
func (t *Trust) TakeMembers(leader quorum.PublicKey, m *peer.Tell) {
	if m.ID != 0 || m.Census == nil {
		return
	}
	t.Await(m.Key, leader, func() {
		if _, err := t.atlas.Key(t.env.Now, m.Key); err == nil {
			t.fetcher.censuses.list(m)
		}
	})
}
