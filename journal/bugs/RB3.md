# RB3. A sender that is restored with its section uses a number again, and its reader misses mail

State: fixed. It came with [resumed streams](../closing.md#a-client-that-restarts), and was never released.

**Found by.** A reviewer of [RV3](RV3.md), on four real nodes.

**How it showed.** All disks and the sender's directory went back to before a message that the reader had had. The next `send` got a receipt, and the reader's drain exited with 0 without that letter.
After one more, every drain failed, blamed the quorum, and left three of five other senders' letters unread, until that sender's mail was discarded. Nobody reported a rollback.

**Cause.** The sender resumed its stream, because members granted the next number on their disks' word. A reader's cursor was already there, on the message that had been erased.

**Fix.** A member grants only the number after a head that it has seen arrive since it started, caught up and not in doubt. The table of those heads replaces the table of grants and its sweep.
Any quorum that grants shares an honest member with the signers of a later message. That member has either restarted or dropped the earlier head, so it refuses. For the same reason a restart no longer lets a member grant one number twice.

| Not built | Why |
|---|---|
| Grant if the head's rank is later than the member's start | It needs no table. But it rests on the sender's clock, and a new stream's first rank may be an hour low, so every `send` would open a stream for an hour. |
| The client resumes only within minutes | A restore can be quick, and an hourly job would never resume. |

**Test.** `TestResuming`, in `internal/protocol/core`. Without the fix all four members grant after a rollback, and all nine after a revival. With it, the run on real nodes read every letter.

**Cost.** Once over a third of its members have restarted or joined, each restarted sender opens one new stream. So does one that 65,536 other streams have overtaken, which takes four hours at the target's rate. The table takes up to about 5 MB (calculated).
