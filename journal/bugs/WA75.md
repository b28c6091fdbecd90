# WA75. A network of one section served from old disks just before its intact member started

State: fixed. A holder that starts later still is part of [KN7](KN7.md).

**Found by.** `make everyday ONLY=restore-three-of-four`, in some runs.

**How it showed.** Three of four hosts were restored from snapshots, and all four booted together. The three started 45 ms before the fourth, and `send` reported a rollback though the fourth held all the mail.

**Cause.** A section with no neighbour skipped the key check, so it served as soon as a quorum had copied each other. A section with neighbours waits for an answer if a member is missing.

**Fix.** Such a section now takes the same path, and its check ends after `lateStartWait`. A first try waited for one timeout, and missed a member that was a second late, since the survey asks after 0, 1 and 3 s.

**Test.** `TestALoneSectionWaitsBrieflyForAMemberThatStartsLate`.

**Cost.** If most of a network of one section restarts beside a dead member, it serves 4.5 s later. One constant is new, since no answer from outside can end that wait.
