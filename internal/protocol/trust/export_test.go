package trust

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// SeekSeconds does what one attempt of a fetch does if answers show that some keys, in turn, lack a second trail.
func (t *Trust) SeekSeconds(keys ...chain.Ref) {
	f := new(fetch)
	for _, key := range keys {
		t.fetcher.seekSecond(f, key)
	}
}

// ListCensus does what a fetch does with the census in an answer, and returns the members that are then known there.
func (t *Trust) ListCensus(m *peer.Tell) []chain.Node {
	t.fetcher.censuses.list(m)
	members, _ := t.fetcher.censuses.members(m.Key.Prefix.First())
	return members
}
