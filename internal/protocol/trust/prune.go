package trust

import "time"

// pruneEvery spaces the steps of a pruning, so that it takes under a tenth of a core.
const pruneEvery = 100 * time.Millisecond

// planPruning sees to it that the archive is pruned about once in a key's lifetime.
func (t *Trust) planPruning() {
	if !t.pruning.Running() {
		t.env.Set(&t.pruning, t.env.Jitter(t.env.Net.Params.Lifetime), t.startPruning)
	}
}

// startPruning begins to drop the distant links that nobody will ask for again, unless that is under way.
func (t *Trust) startPruning() {
	if t.atlas.Pruning() {
		return
	}
	t.backfilled = 0
	t.atlas.PruneCensuses()
	t.atlas.Table.StartPruning(t.env.Now)
	t.pruneStep()
}

func (t *Trust) pruneStep() {
	t.atlas.Table.PruneStep()
	if t.atlas.Pruning() {
		t.env.Set(&t.pruning, pruneEvery, t.pruneStep)
	} else {
		t.env.Log.Debug("pruned the archive of keys")
	}
}
