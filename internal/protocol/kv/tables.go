package kv

import "github.com/lanternet/lanternet/internal/wire"

// The tables of a node's store, by the first byte of their keys.
const (
	Chain    = 'c' // package chain's archive
	Entries  = 's' // each box's marks and evidence, by slot
	Bodies   = 'b' // messages, by slot and number
	Kept     = 'k' // messages and attestations that only some version of the state names, by slot and position
	Retained = 'r' // messages that other sections have lately given receipts for, by time
	Nodes    = 't' // of the Merkle trees of those versions, by hash
	Pasts    = 'p' // the sum of the outboxes that have had a receipt, by sender and recipient
	Censuses = 'n' // by hash
	Moves    = 'v' // of the nodes that are not where their censuses say, by key
	Warrants = 'w' // the trail or checkpoint that confirmed a head, by prefix
	Grounds  = 'g' // the certificates and links on which keys count as evidence, by the closing key
	Aside    = 'a' // keys that the table names or admits, and that the chain's archive lacks, by ID
	Accounts = 'i' // an anchor's, of tickets, by IP address
	Stamps   = 'l' // an anchor's logs of stamps
	Register = 'e' // an anchor's record of each section's latest successor, and its votes on those of expired keys
	Reads    = 'R' // when each mailbox was last read, by the start of its address
	Self     = 'm' // the node's address, clock, votes and standing, by name
)

// Load decodes the value of a key into v, and reports whether there was one.
func Load(store Store, key []byte, v wire.Value) bool {
	data, ok := store.Get(key)
	return ok && wire.Decode(data, v) == nil
}

// Sharer is a Store that lets thousands of nodes in one process, as in a
// simulation, keep one copy of the immutable things that they make of their records.
type Sharer interface {
	// Share returns what build made when any of them first gave this name.
	Share(name []byte, build func(name []byte) any) any
}

// Shared decodes a value of a store's. The caller must not modify the result, which is nil if the value is malformed.
func Shared[T any, P interface {
	*T
	wire.Value
}](store Store, value []byte) *T {
	decode := func(value []byte) any {
		made := new(T)
		if wire.Decode(value, P(made)) != nil {
			return nil
		}
		return made
	}
	var made any
	if sharer, ok := store.(Sharer); ok {
		made = sharer.Share(value, decode)
	} else {
		made = decode(value)
	}
	typed, _ := made.(*T)
	return typed
}
