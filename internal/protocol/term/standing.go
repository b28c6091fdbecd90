package term

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxHeld bounds the keys whose successors a node waits for. A key stands for all earlier keys whose prefixes it
// covers, so it takes a split to add one.
const maxHeld = 16

var standingKey = kv.Key(kv.Self, []byte("standing"))

// Standing is what a node must remember about its place. It is one record on the disk, and whoever changes a field
// calls Save.
type Standing struct {
	env   *env.Env
	atlas *atlas.Atlas

	// Placed says that the node has an Address. Drawn is when it drew that address, if it did.
	Placed  bool
	Address address.Address
	Drawn   time.Time
	// Unused says that no census has listed the node at that address yet.
	Unused bool
	// Roamed says that the node has been listed at another address since its disk was empty.
	Roamed bool
	// Leaving says that the node is giving up its place. It alone is not saved.
	Leaving bool

	// Held are the keys under which the node has activated, and whose state it still has.
	Held []chain.Ref
	// Adopted is the key from whose root the ledger has grown. It is zero at a distant reserve.
	Adopted chain.Ref
	// Requested says that the node has asked to close that key. Frozen is its state when it sealed the key, if it has.
	Requested bool
	Frozen    *quorum.Hash

	// RolledBack says that the disk was an old or an empty one. Newest is then a key that had no successor when the
	// node came back, or zero. Only package recovery writes them.
	RolledBack bool
	Newest     chain.Ref
}

// LoadStanding reads a node's standing. An empty store gives a node that has no place.
func LoadStanding(e *env.Env, a *atlas.Atlas) *Standing {
	s := &Standing{env: e, atlas: a}
	kv.Load(e.Store, standingKey, s)
	return s
}

// Settle records that a node has an address, and has activated under a key.
func Settle(store kv.Store, place address.Address, key chain.Ref) {
	store.Put(standingKey, wire.Encode(&Standing{Placed: true, Address: place, Held: []chain.Ref{key}, Adopted: key}))
}

// Code implements the canonical encoding.
func (s *Standing) Code(c *wire.Coder) {
	c.Bool(&s.Placed)
	s.Address.Code(c)
	c.Time(&s.Drawn)
	c.Bool(&s.Unused)
	c.Bool(&s.Roamed)
	wire.List(c, &s.Held, maxHeld)
	s.Adopted.Code(c)
	c.Bool(&s.Requested)
	wire.Optional(c, &s.Frozen)
	c.Bool(&s.RolledBack)
	s.Newest.Code(c)
}

// Save writes the standing to the disk.
func (s *Standing) Save() { s.env.Store.Put(standingKey, wire.Encode(s)) }

// Listed reports whether the node is a member or a reserve of the section at its address.
func (s *Standing) Listed() bool { return s.Placed && s.atlas.Settled() }

// HasDrawn reports whether Drawn is set. The disk gives the zero time back as 1970.
func (s *Standing) HasDrawn() bool { return s.Drawn.UnixMilli() > 0 }

// Adopt records that the ledger has grown from a key's root, and that the node has not begun to close that key.
func (s *Standing) Adopt(key chain.Ref) {
	s.Adopted, s.Requested, s.Frozen = key, false, nil
	s.Save()
}

// Hold records that the node has activated as a member under a key.
func (s *Standing) Hold(key chain.Ref) {
	if slices.Contains(s.Held, key) {
		return
	}
	s.Held = slices.DeleteFunc(s.Held, func(old chain.Ref) bool { return key.Prefix.Covers(old.Prefix) })
	s.Held = append(s.Held[max(0, len(s.Held)+1-maxHeld):], key)
	s.Save()
}

// JoinRequest signs a request to be listed at the node's address. The pledge is zero, except in a merge.
func (s *Standing) JoinRequest(held *ticket.Ticket, pledge quorum.Hash) *peer.Join {
	join := &peer.Join{Contact: s.env.Self, Address: s.Address, Ticket: held, Pledge: pledge}
	join.Signature = s.env.Sign(join.Digest(s.env.Net))
	return join
}
