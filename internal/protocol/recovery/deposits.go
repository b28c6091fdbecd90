package recovery

import (
	"bytes"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/restore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

var depositPrefix = kv.Key(kv.Self, []byte("neighbour's mark "))

func depositKey(node quorum.PublicKey) []byte { return slices.Concat(depositPrefix, node[:]) }

// Deposits leaves a member's rollback counter with one member of each neighbour, its keeper there, and keeps theirs.
// Fellows cannot expose a restore that has taken them back too. The keepers can, if the backup is over three ticks old.
type Deposits struct {
	env      *env.Env
	atlas    *atlas.Atlas
	counters *Counters
	restores *restore.Record

	restored bool
	heard    []quorum.PublicKey // the keepers that have returned a counter, until the KeyCheck has ended
}

// Restored reports whether a keeper has shown a counter that the node's disk has never had.
func (d *Deposits) Restored() bool { return d.restored }

// Leave gives a keeper the member's last synced counter, unless that would replace one that may yet show a restore.
func (d *Deposits) Leave(keeper chain.Contact) {
	if !d.counters.gaps.checked && !slices.Contains(d.heard, keeper.Key) {
		return
	}
	if d.counters.synced != nil && d.atlas.Own().Roster.Has(d.env.Self.Key) {
		d.env.Send(keeper, &peer.Deposit{Mark: *d.counters.synced})
	}
}

// Receive keeps a neighbour's counter, or checks one of the node's own that a keeper has returned.
func (d *Deposits) Receive(from quorum.PublicKey, m *peer.Deposit) {
	switch {
	case m.Back:
		d.check(from, &m.Mark)
	case d.neighbour(from):
		d.env.Store.Put(depositKey(from), wire.Encode(&m.Mark))
	}
}

func (d *Deposits) check(keeper quorum.PublicKey, shown *peer.Mark) {
	c := d.counters
	lacked := shown.At > c.started || c.gaps.contain(shown.At)
	if lacked && !d.restored && c.outdates(shown, 0) {
		d.restored = true
		d.restores.Found()
	}
	if !c.gaps.checked && d.neighbour(keeper) && !slices.Contains(d.heard, keeper) {
		d.heard = append(d.heard, keeper)
	}
}

// Return shows a node the counter that it has left here, if any.
func (d *Deposits) Return(to quorum.PublicKey) {
	back := &peer.Deposit{Back: true}
	if kv.Load(d.env.Store, depositKey(to), &back.Mark) {
		d.env.Send(chain.Contact{Key: to}, back)
	}
}

func (d *Deposits) neighbour(node quorum.PublicKey) bool {
	return slices.ContainsFunc(d.atlas.Neighbours(), func(s atlas.Section) bool { return s.Roster.Has(node) })
}

// prune deletes the counters of nodes that are no longer members of a neighbour.
func (d *Deposits) prune() {
	var gone [][]byte
	d.env.Store.Scan(depositPrefix, kv.Beyond(depositPrefix), func(key, _ []byte) bool {
		if !d.neighbour(quorum.PublicKey(key[len(depositPrefix):])) {
			gone = append(gone, bytes.Clone(key))
		}
		return true
	})
	for _, key := range gone {
		d.env.Store.Delete(key)
	}
}
