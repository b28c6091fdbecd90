package admission

import (
	"crypto/sha256"
	"errors"
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// Rest is how long a node that has left must wait to come back with the same ticket, so that one
	// ticket cannot drive handovers without end. One that was evicted need not: it may have been attacked.
	Rest = 15 * time.Minute
	// maxRemembered bounds each of a Door's maps. A section's door and a whole merge fit.
	maxRemembered = chain.MaxNodes
)

// Door is what a member knows of the tickets that are shown to it. It forgets all of it in a restart.
type Door struct {
	env     *env.Env
	checked map[quorum.Hash]address.Prefix // by the hash of the whole ticket
	seen    map[address.Prefix]time.Time   // when each place was first asked for
	left    map[address.Prefix]time.Time   // and when it was given up
}

// NewDoor returns the part.
func NewDoor(e *env.Env) *Door {
	return &Door{e, map[quorum.Hash]address.Prefix{}, map[address.Prefix]time.Time{}, map[address.Prefix]time.Time{}}
}

// Check says why a node may not have the address that it asks for, at some time.
func (d *Door) Check(at time.Time, join *peer.Join) error {
	n, t := d.env.Net, join.Ticket
	founding, founder := ticket.Founder(n, join.Contact.Key)
	founder = founder && founding.Current(n, at) && founding.Place.Contains(join.Address)
	switch {
	case t == nil && (founder || len(n.Latest().Admission) == 0):
		return nil
	case t == nil || t.Node != join.Contact.Key || !t.Current(n, at):
		return errors.New("a node has no current ticket of its own")
	}
	hash := sha256.Sum256(wire.Encode(t))
	place, known := d.checked[hash]
	if !known {
		var err error
		if place, err = t.Place(n, at); err != nil {
			return err
		}
		if len(d.checked) >= maxRemembered {
			clear(d.checked)
		}
		d.checked[hash] = place
	}
	if !place.Contains(join.Address) {
		return errors.New("a node's ticket is for another place")
	}
	return nil
}

// First notes a knock, and reports whether it is the first for that place in a long while.
func (d *Door) First(at address.Address) bool {
	place := at.Prefix(chain.MaxDepth)
	if _, seen := d.seen[place]; seen || len(d.seen) >= maxRemembered {
		return false
	}
	d.seen[place] = d.env.Now
	return true
}

// Seen reports whether First has lately been told of a place.
func (d *Door) Seen(at address.Address) bool {
	_, seen := d.seen[at.Prefix(chain.MaxDepth)]
	return seen
}

// Left notes that a node has given up its place.
func (d *Door) Left(at address.Address) { d.left[at.Prefix(chain.MaxDepth)] = d.env.Now }

// Resting reports whether a place was given up too lately to be had again.
func (d *Door) Resting(at address.Address) bool {
	return d.env.Now.Sub(d.left[at.Prefix(chain.MaxDepth)]) < Rest
}

// Forget drops what no longer matters.
func (d *Door) Forget() {
	for _, times := range []map[address.Prefix]time.Time{d.seen, d.left} {
		maps.DeleteFunc(times, func(_ address.Prefix, at time.Time) bool { return d.env.Now.Sub(at) > 2*Rest })
	}
}
