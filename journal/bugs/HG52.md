# HG52. A founding that had failed on a full disk could not be run again

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** With room, `network init` said that the directory belongs to a network. The node of a trial network then waited for itself for ever.

**Cause.** The network file was written before the store.

**Fix.** It is written last, and a failure removes both. A store that is there already is never overwritten: the error names it.

**Test.** `TestOpenBugs/HG52`.

**Cost.** After a kill in the middle of a founding, the operator deletes `store/`.
