# VO1. A member that may have signed under the next key says that it is sure, and another then serves there without catching up

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Of 13 members four are hostile. They and two others sign a receipt under a new key, which has seated a reserve, and the two come back with disks from under the old one. The first catches up there, and cannot rule out a successor.
The second takes its word that it knows of none, so it does not catch up under the new key, and the first then catches up from it. Ten of 13 said that the mailbox was empty.

**Cause.** A member stopped saying that it was unsure as soon as it had caught up under its present key, though it knew that it might have forgotten a decision.

**Fix.** It says that it is unsure until it has caught up under a key that had no successor (`condition` in `membership/doubt.go`).

**Test.** `TestAMemberThatMayHaveSignedUnderTheNextKeyDoesNotSayThatItIsSure`.

**Cost.** Members that restart one after another under a key that is decided count as unsure together, as they would under the next.

**Attacked.** In 24 random continuations of that test, the hostile denied every decision and request. The two were restarted, restored again or had their clocks put right, others restarted, and the link reached random members. No drain ended early, and the section always went on. That was with the fix of [DK2](DK2.md), whose qualms now cover the same case.
