# BG2. One member with an expired key can stop the revival of a section with many old disks

State: open.

**How it showed.** After an outage three members of seven came back with old disks. One member showed each a different receipt that it had forged with another section's expired key, with a message after it. Each believed its own. The section was not revived, even once they were told to go on without the liar.

**Cause.** The fix of [BC1](BC1.md). A member that has forgotten believes an expired receipt that erases nobody's mail, since it may have signed for what follows. The three then cannot take each other's trees. BC1 was worse, since it lost mail with no attacker, so its fix stays.

**Fix.** None was built. To demand a certificate, as other members do, would by reading leave one that has forgotten waiting for good, with no attacker, whenever a fellow has uncertified mail behind a receipt that few have. To pass over such mail would forget a vote that may be in a certificate.

**Test.** The case "it lies" of `TestOneMemberCannotStopARevivalThroughOldDisks`, in `internal/core`, is expected to fail. The last case shows the way out.

**Cost.** None.

**Known issue.** If a section's key has expired and about a third of its members come back with old disks, one hostile member that has another section's expired key can stop its revival. Nothing is lost, and the section is revived if those disks are restored again and their nodes are started with `--without` for that member.
