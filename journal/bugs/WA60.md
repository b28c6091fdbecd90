# WA60. A healthy section seems to refuse a sender of over 2 MiB

State: fixed.

**Found by.** `TestOpenBugs/WA42`, which failed once when the scripts were run with too few cores.

**How it showed.** `send --lines` with 46 lines of 60 kB ended after a second with exit 8: "too many messages of the stream await their receipts". Nothing was lost.
With four members, of which one at a time was paused for up to 0.1 s, that befell 2 of 76 runs of 70 lines.

**Cause.** A client moves its window on as soon as it has a receipt. A member moves its own only when it hears of that receipt. So two members that lagged refused the next batch, and the client took that for the section's refusal.

**Fix.** Once a stream has a receipt, `WINDOW_FULL` no longer ends `Accepted`. The client goes on offering, as it did. TypeScript never reported that refusal. None of 72 such runs then failed.

**Test.** `TestMembersThatHaveYetToHearOfAReceiptRefuseNothing`.

**Cost.** None.
