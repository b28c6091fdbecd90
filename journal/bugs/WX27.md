# WX27. In an outage, a copy gave a plain 200 for a key that another had deleted

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Ten seconds after the deletion the nodes were paused, and the other copy gave the receipt.

**Cause.** It waited 5 s for a reading, and then answered as if it had had one. This is [WA56](WA56.md).

**Fix.** The answer says `unchecked`, or has the header `Lanternet-Unchecked` if it is no message.

**Test.** `TestAnAnswerSaysIfTheLogHasNotConfirmedIt`.

**Cost.** None.
