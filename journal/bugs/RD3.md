# RD3. A reader shows hundreds of messages from a sender that it has blocked

State: fixed.

**Found by.** A trial as a new user, and a stress test.

**How it showed.** Three seconds after a block, 256, 45, 158 and 256 of a gateway's batch of 1,000 arrived, and were shown. The manual said "a few".

**Cause.** Only the sender's section can refuse mail, since accepted mail is never dropped. It hears of the block from the first receipt, and accepts whatever comes before that. A gateway hands its client 256 messages of a batch at a time (`maxHanded`), so that was the most in the test.

The true bound is the window: 1,024 messages or 2 MiB in each stream. A sender may open any number of streams at once. Members keep what they have heard only in memory, and for 16,384 pairs, so after a restart the same can pass again.

**Fix.** [Readers pass over that mail](../rules-at-the-reader.md). It waits in the mailbox, where listings count it, until it is discarded or the block is undone. To have the source ask before each stream's first message would cost all mail a round trip between sections.

**Test.** `TestABlockedSendersMailWaits`, `TestAFollowerHeedsRulesThatAreMadeMeanwhile` and `TestAThirdCannotHideMailAsBlocked`, in `client`; `TestLive/…/blocked_senders`; and "a follower heeds a block that is made meanwhile", in TypeScript. `TestAWindowOfMailCanFollowABlock`, in `internal/protocol/core`, shows the bound.

**Cost.** Each reading downloads that mail once. It takes room in the mailbox until it is discarded.
