# HO11. Mail from the zero key falsified the count of missed mail

State: fixed.

**Found by.** An independent test of trust, on real processes.

**How it showed.** A device read 100 letters from the all-zero key, and was told that it had missed 100. A real loss of five then went unreported.

**Cause.** The count for all senders was kept under the zero key, so that sender's mail was added twice. A recipient's tally also has that sender, and was added to its count.

**Fix.** The count for all senders has a key of its own type, and a tally counts for no sender.

**Test.** `TestMailFromTheZeroKeyIsCountedLikeAnyOther`.

**Cost.** None.
