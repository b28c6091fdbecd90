# BC4. Old disks that nobody notices can lose accepted mail behind an expired receipt

State: fixed. The rest of [BC1](BC1.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** As in BC1, but no member had kept a mark that showed the three disks to be old, and those disks held an earlier message of the stream, with a gap after it. The accepted message was lost.

**Cause.** The receipt would erase the earlier message, too few members have it to be witnesses, and nobody has the messages between. A member that does not know that it has forgotten then passes over the outbox. By reading, it does so too while its own key is live and the receipt's is not.

**Fix.** The section's own certificate for a later message is enough. Those who signed it hold the earlier message or have seen its receipt, so a member that is catching up need not keep that. It takes the earliest of the records that it has been shown, as [hearsay](HN2.md), whether or not its own key is live. No member has to wait for more than it did.

**Test.** The case "behind a gap, unnoticed" of `TestOldDisksLoseNoMailUnderAnExpiredKey`, and `TestOldDisksLoseNoMailBehindAGapUnderALiveKey`, in `internal/protocol/core`.

**Cost.** The member signs nothing for that stream until a live receipt or the next root comes.
