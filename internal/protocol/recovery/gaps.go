package recovery

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
)

// maxGaps are kept, the earliest first.
const maxGaps = 16

var gapsKey = kv.Key(kv.Self, []byte("gaps between marks"))

// gap lies between the disk's last counter of one run, and its first of the next. The disk has never had a counter in
// between, so one that a keeper shows proves a restore, however many runs have followed.
type gap struct{ after, before uint64 }

// Code implements the canonical encoding.
func (g *gap) Code(c *wire.Coder) {
	c.Uint(&g.after)
	c.Uint(&g.before)
}

// gaps holds those of the starts that no KeyCheck has yet followed.
type gaps struct {
	store   kv.Store
	list    []gap
	checked bool // in this run
}

func loadGaps(store kv.Store) gaps {
	g := gaps{store: store}
	kv.Load(store, gapsKey, &g)
	return g
}

// Code implements the canonical encoding.
func (g *gaps) Code(c *wire.Coder) { wire.List(c, &g.list, maxGaps) }

func (g *gaps) add(latest gap) {
	if !g.checked && len(g.list) < maxGaps {
		g.list = append(g.list, latest)
		g.store.Put(gapsKey, wire.Encode(g))
	}
}

func (g *gaps) contain(counter int64) bool {
	return slices.ContainsFunc(g.list, func(in gap) bool { return in.after < uint64(counter) && uint64(counter) < in.before })
}

// noteChecked drops them from the disk. This run keeps them, for the keepers that answer late.
func (g *gaps) noteChecked() {
	if !g.checked && len(g.list) > 0 {
		g.store.Delete(gapsKey)
	}
	g.checked = true
}
