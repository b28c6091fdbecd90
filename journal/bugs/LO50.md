# LO50. `network revise` counted the log of an anchor that had yet to recover it

State: fixed.

**Found by.** A reading of the fixes of stamps. It was then shown in the anchors' model.

**How it showed.** One of four anchors lost its store while two others were down. It reported three of four stamps as a settled log, so a draft that replaced the anchors would have left the fourth unsealed.

**Cause.** Only a sole anchor ever reported that it was restoring its log.

**Fix.** Any anchor in office does, until it has read enough others. `revise` seals such a log and does not count it, and `network stamps` exits with 7.

**Test.** `TestAnAnchorSaysThatItHasYetToRecoverItsLog`, in `internal/protocol/stamp`.

**Cost.** If two of four anchors are lost, and a third restarts, replacing them takes `--abandon-stamps`.
