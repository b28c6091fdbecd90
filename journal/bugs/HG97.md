# HG97. One old disk and one dead section hold up drains and new mail for ten minutes

State: fixed. It came with a fix of [KN7](KN7.md), and was in no release.

**Found by.** An independent test of that fix, on real processes, in 2 of 2 runs.

**How it showed.** A section of four lost power. One member came back with an old disk, and another then died. An unrelated section was down. Every drain exited with 6, and a reader got no new mail from a known sender. Nothing had been lost.
After a true restore, one stream that could not be fetched did the same, with all sections up.

**Cause.** A member that a keeper had shown its old disk completed no drain while its refill ran, for up to ten minutes. A dead source, or mail that cannot come back, keeps a refill running.

**Fix.** Drains wait only until the refill has brought nothing for 15 s. Only mail under a new certificate counts as brought.

**Test.** `TestARefillThatBringsNothingHoldsUpNoDrainForLong`, in `internal/protocol/core`. The case on real processes passes.

**Cost.** Such a member still counts toward no drain for its first 15 s. After a true restore, a drain can be complete without the mail of a source that takes longer than that to begin.
