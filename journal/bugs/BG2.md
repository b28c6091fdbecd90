# BG2. One member with an expired key can stop the revival of a section with many old disks

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** After an outage three members of seven came back with old disks. One member showed each a different receipt that it had forged with another section's expired key, with a message after it. Each believed its own. The section was not revived, even once they were told to go on without the liar.

**Cause.** The fix of [BC1](BC1.md). A member that has forgotten believes an expired receipt that erases nobody's mail, since it may have signed for what follows. The three then cannot take each other's trees. BC1 was worse, since it lost mail with no attacker, so its fix stays.

**Fix.** What such a member takes is [hearsay](HN2.md). Without a certificate it was promised to nobody, so no fellow waits for it, and a closing state keeps it only if nothing conflicts.

**Test.** The case "it lies" of `TestOneMemberCannotStopARevivalThroughOldDisks`, in `internal/protocol/core`.

**Cost.** A hostile leader may leave out uncertified mail that the reports have only as hearsay.

**Attacked.** The rule that hearsay without a certificate is owed to nobody lost streams ([BK1](BK1.md)).
