# BC4. Old disks that nobody notices can lose accepted mail behind an expired receipt

State: open. The rest of [BC1](BC1.md).

**How it showed.** As in BC1, but no member had kept a mark that showed the three disks to be old, and those disks held an earlier message of the stream, with a gap after it. The accepted message was lost.

**Cause.** The receipt would erase the earlier message, too few members have it to be witnesses, and nobody has the messages between. A member that does not know that it has forgotten then passes over the outbox. By reading, it does so too while its own key is live and the receipt's is not.

**Fix.** BC1's cures the case without the gap. For the rest, every restarted member would have to wait as one does that has forgotten. That was not built: by reading, it would stop the revival of a section in which a third have merely missed some mail and another few are dead.

**Test.** The case "behind a gap, unnoticed" of `TestOldDisksLoseNoMailUnderAnExpiredKey`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** Accepted mail that has no receipt yet can be lost if a section is down until its keys expire, and over a third of its members then come back from backups so recent that no member can tell that they are old.
