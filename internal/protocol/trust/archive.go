package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// pruneEvery spaces the steps of a pruning or of indexing, so that either takes under a tenth of a core.
const pruneEvery = 100 * time.Millisecond

// archive bounds the links of distant sections that the node keeps, and indexes those of its own.
type archive struct {
	view
	pruning    env.Timer
	indexing   env.Timer
	backfilled int // the distant links fetched since the last pruning
}

// index brings the index of the section's history up to date, once the node holds all that history.
func (a *archive) index() {
	own := a.atlas.Own()
	if a.indexing.Running() || !a.Rooted(own.Ref) {
		return
	}
	if done := a.atlas.IndexStep(own.Trusted); !done {
		a.env.Set(&a.indexing, pruneEvery, a.index)
	}
}

// planPruning sees to it that the archive is pruned about once in a key's lifetime.
func (a *archive) planPruning() {
	if !a.pruning.Running() {
		a.env.Set(&a.pruning, a.env.Jitter(a.env.Net.Params.Lifetime), a.startPruning)
	}
}

// startPruning begins to drop the distant links that nobody will ask for again, unless that is under way.
func (a *archive) startPruning() {
	if a.atlas.Pruning() {
		return
	}
	a.backfilled = 0
	a.atlas.PruneCensuses()
	a.atlas.Table.StartPruning(a.env.Now)
	a.pruneStep()
}

func (a *archive) pruneStep() {
	a.atlas.Table.PruneStep()
	if a.atlas.Pruning() {
		a.env.Set(&a.pruning, pruneEvery, a.pruneStep)
	} else {
		a.env.Log.Debug("pruned the archive of keys")
	}
}

// takePast archives an answer's steps, and returns how many there were if they close a gap.
func (a *archive) takePast(gap chain.Ref, answer *peer.Answer) int {
	history, ok := peer.DecodeAs[*peer.History](answer.Body)
	if !ok {
		return 0
	}
	if a.backfilled >= maxBackfilled {
		a.startPruning()
	}
	if err := a.atlas.Backfill(history.Steps); err != nil {
		a.env.Reject("history", err)
		return 0
	}
	a.backfilled += len(history.Steps)
	before, open := a.atlas.Gap(gap)
	if !open {
		return len(history.Steps)
	}
	return int(min(gap.Generation-before.Generation, chain.PageLinks))
}
