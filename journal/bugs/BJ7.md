# BJ7. A member that spoils shares is never found, and has all the others show their masks for good

State: fixed. It came with the fix of K13.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One member of four spoils its share in each round that is not audited, and behaves in the rest. In ten minutes it was never passed over, and honest members showed their masks in 468 votes of 478, which in a section of 25 is eight signatures' work for each.

**Cause.** An audit was of later rounds, for two minutes, and each signer could see that it was on.

**Fix.** The next round asks for the masks of the session that was spoilt. They take no nonce to make. So the spoiler is found by the share that it has already given, or by its refusal, and the timer has gone.

**Test.** `TestASpoilerThatBehavesInAuditsIsFound`.

**Cost.** About 100 bytes in one proposal for each spoilt signature.

**Attacked.** The audit took a signer's masks to be the same when it is asked as when it signed. With pads (BJ4) a liar could change them in between and have all the others blamed, so a signer now remembers them (`TestAMemberThatChangesItsPadsDoesNotHaveTheOthersBlamed`). By reading, a hostile coordinator that names a session of its own making gets only points, which unmask nothing.
