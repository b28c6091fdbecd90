# LM7. An accepted message was once missing from two complete drains, beside full disks

State: gone. It never repeated, and what was seen breaks no promise.

**Found by.** [An independent test](../review-of-fixes.md#leads) on real processes, in one of six runs at 290e017c. Its script is lost.

**How it showed.** Disks filled during leaves and joins, and all eight members stayed unready for 200 s. One accepted message without a receipt was missing from two complete drains.

**Cause.** Not known. A complete drain covers only mail with receipts, and accepted mail waits in its outbox while the inbox has no room. Members that are unready for lack of room are in just that state, and nobody saw the run after they had room. [HG108](HG108.md) could keep them full for an hour, and is fixed.

**What was tried.** Ten runs on real processes lost none of about 3,600 accepted messages, but only ten of those had lacked a receipt.
So the simulator now makes that case on purpose. Two sections accept mail for each other while cut off, and then all disks fill for 200 s, with four leaves, four joins and two kills. The senders never offer the mail again.
In 42 of the seeds 1 to 60 the stream that was watched still had no receipt when the room came back, which is the report's symptom. In all 60 every accepted message was then read.

The simulator tells a node that its disk is full, and runs no real store. A fault of the store itself would show only in `make full-disks`.

**Test.** `TestAcceptedMailOutlastsFullDisksAndChurn`, in `internal/lab/sim`, runs four of those seeds.
