# LO11. A renewal that was signed slowly made stamped receipts invalid

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A renewal was published later after its drafting than its overlap. Receipt files from in between got exit 5, as forgeries do. One such file kept `stamp` from sealing any other.

**Cause.** Every revision retired its predecessors a week after its drafting. A checkpoint counted only under the revision that it named, though the same anchors went on.

**Fix.** A receipt's checkpoint counts under whichever held revision lasts longest, of those under which its signatures count. The anchors do not sign the revision's name, so any holder of the checkpoint could always have named that one, and a forger gains nothing. This also mends the files that were void.

A renewal no longer retires its predecessor unless `--overlap` is given, so it voids no tickets either. A change of anchors cannot wait for its signers, since its end is signed with it. `sign` and `publish` refuse such a draft in the last seventh of its overlap, and after it. `stamp` goes on past a file that fails.

**Test.** `TestAReceiptStaysProofThroughAnyHistory`, in `internal/protocol/stamp`, checks every file after each step of random histories of slow renewals, rivals, changes of anchors and lost stores. `testdata/vectors/stamps.json` has the case for both clients. `TestARenewalMayTakeAnyTimeToSign` and `TestAChangeOfAnchorsIsNotPublishedOnceItsOverlapHasRunOut` are in `cmd/lanternet`. `TestAMemberCannotSpoilADossierWithRetiredAnchors` now replaces the anchors, since keeping them retires nobody.

**Cost.** One more check of a checkpoint, for a file that is older than the latest revision. A draft that is too late must be made and signed again.

An independent test of the fix found that 626e01b6's `sign` drops a draft's deadline, so the offline machines must be upgraded too. Refusing every such draft whose overlap has ended would also refuse the one that retires stolen keys.
