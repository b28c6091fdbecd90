# HG25. A log that was lost while a revision was signed was demanded for ever

State: fixed.

**Found by.** An independent test of trust and revisions.

**How it showed.** One of four anchors lost `store/` between `network revise` and `network publish`. `network stamps` then exited with 7, also after later revisions.

**Cause.** The draft listed a head that only its owner could serve, and the refilled log had another order. The command demanded every listed head, though each stamp is in a threshold of logs.

**Fix.** An anchor must still copy every log that any anchor holds. A log that nobody holds is needed only if others do not cover it (`coverage.go`):

| The lost log's anchors | Cover |
|---|---|
| are still in office | The anchor's own log, once it has recovered. The next revision seals that. |
| were replaced | The logs that the replacing revision seals, or the closed logs, if fewer than a threshold of anchors are missing from them. |

A draft now lists equal heads once for each anchor, so that they can be counted. If none of a revision's logs is held, the cover must also be as long as the lost log, and begin before the draft: otherwise all disks may have been lost at once. A revision does not say when it was drafted, so that is taken to be a year before its expiry, which errs towards 7 under a short `--valid`.

The command also used to exit with 0 while too few former anchors had closed their logs, if those did not answer. It now waits for them until the overlap ends.

**Test.** `TestALostLogIsNotNeededIfOthersCoverIt` and `TestALostLogIsNeededIfAStampIsInNoOther`, in `internal/protocol/stamp`, and `TestNetworkStampsWaitsForWhatAnAnchorNeedsOrCanGet`, in `cmd/lanternet`.

**Cost.** About 35 bytes of a revision for each repeated head. Where stamps really are lost, the command goes on exiting with 7.
