# WA51. `stamp` gave no seal through a member that lacked the revision

State: fixed.

**Found by.** One failure of `TestWhatEachReleaseStoredOpensWhole/626e01b6-files/stamps`, whose output was not kept.

**How it showed.** In 25 runs of that step, the node that is no anchor often lacked the new revision when `network stamps` had exited with 0. With that lag arranged, `stamp` exited with 0 and left the file unsealed in 2 of 10 runs, which fails that step.

**Cause.** The member took the anchors' seal for a false one, since none of its revisions listed the log. If it had no revision at all, it did not ask.

**Fix.** An anchor sends the revisions that the asker lacks before the seal. A member skips the anchors only if its client knows no revision either. None of 84 runs then failed.

**Test.** `TestAMemberThatLacksARevisionGivesItsSeals`, in `internal/protocol/stamp`.

**Cost.** 32 bytes in each `AskSeal`.
