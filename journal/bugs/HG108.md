# HG108. Mail that was unread at a handover keeps disks full for an hour after it is read

State: fixed. [HG5](HG5.md) had admitted it, by reading.

**Found by.** An attempt to repeat [a suspected loss](../review-of-fixes.md), on real processes.

**How it showed.** Files of 2 MiB filled five disks of 130 MiB. One member left, and the recipient then read all that had arrived. 80 s later the other four still said that they had no room. Without the leave they had room after 20 s. Release 626e01b6 stays full too.

**Cause.** The root of a key names all mail that was unread at its handover, and a member keeps that root whole for as long as the key serves. Nothing asked for the next key, which is due after an hour.

**Fix.** After each sweep, a member whose disk is full looks whether the root names 1 MiB or more of released mail. If so it wants a handover, as it would for a leaver. There is no new message: the agreement starts once over a third want it. In the same case the members now had room 20 to 30 s after the drain.

**Test.** `TestFullDisks`.

**Cost.** A section with full disks hands over more often while its mail is read. Such handovers change no member, so they back off to one in two minutes.

**What remains.** If no more than a third of the members are full, they wait for the next key, and are not ready until then. The others keep the section serving.
