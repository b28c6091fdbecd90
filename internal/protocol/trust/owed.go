package trust

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/quorum"
)

// A distant node is a stranger until its key is proved, so no sharing of places can keep its search from those for
// made-up keys. But there are only so many sections. Each for which a stranger's search has found no room is polled in
// its turn, which takes no memory for what waited, and ends at the first answer. The mail is offered again, and then
// finds its key.

const (
	// owedBatch sections are polled in each owedEvery. That is half of what the strangers' places can ask, and all
	// 8,000 of the target in two minutes.
	owedBatch = 16
	owedEvery = 250 * time.Millisecond
)

// debtor stands for these polls among the known nodes. So they take only free places, and give those up to whoever has
// fewer, the node itself included.
var debtor = quorum.PublicKey{1}

// owed are the sections that wait for their turn.
type owed struct {
	turns  []address.Prefix // of their heads, oldest first
	places map[address.Prefix]address.Address
	timer  env.Timer
}

// owe notes that a searcher has no place for the section at an address.
func (fr *fetcher) owe(s searcher, place address.Address) {
	head := fr.atlas.Head(place).Prefix
	if _, waits := fr.owed.places[head]; waits || s.host.Local() {
		return
	}
	fr.owed.places[head], fr.owed.turns = place, append(fr.owed.turns, head)
	if !fr.owed.timer.Running() {
		fr.env.Set(&fr.owed.timer, owedEvery, fr.pollOwed)
	}
}

func (fr *fetcher) pollOwed() {
	fr.env.Cause.Peer = debtor
	for range min(len(fr.owed.turns), owedBatch, maxFetches-fr.fetching.Used()) {
		head := fr.owed.turns[0]
		place := fr.owed.places[head]
		fr.owed.turns = fr.owed.turns[1:]
		delete(fr.owed.places, head)
		fr.poll(place, nil)
	}
	if len(fr.owed.turns) > 0 {
		fr.env.Set(&fr.owed.timer, owedEvery, fr.pollOwed)
	}
}
