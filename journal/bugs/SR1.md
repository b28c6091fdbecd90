# SR1. An old copy of a sender cannot learn the fate of a message that its stream has left far behind

State: open. It is what is left of ST3 and BE4.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** 299 messages followed a copy's pending one, and the member could give no recount.

**Cause.** Members keep the hashes of a stream's last 256 messages [while they have room](SR3.md), and new members have none from before they came. A stream that two clones have forked at the same moment may be closed with no receipt for either.
And a rolled-back client that is killed before it has moved its messages has only their ciphertext, and cannot know whether another copy has moved them.

**Fix.** None is possible on a bounded disk. Any message may be pending in some backup, and a sender can sign any rival for its number. To tell the two apart at any later time, the network must keep something of every message for good:
if two histories that differ in one message left it in the same state, it would give both the same receipt. That would be [ST1](ST1.md) for each message in place of each stream, and at 100 messages a second would close a section within about a week.

**Test.** `TestACopyGetsItsReceiptHoweverFarTheOriginalHasGone`, in `internal/core`, which is expected to fail.

**Known issue.** If a client is put back to a backup or a snapshot, the messages then on their way, and after a snapshot its next ones, can end as "may have arrived", with no receipt. That takes over 256 later messages to the same recipient, a section whose members have all changed since or are short of disk, or two clones that send at once. The answer is true, and nothing arrives twice.
