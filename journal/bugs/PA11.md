# PA11. After an overload a client gave each liar 20 s

State: fixed. Also K37.

**Found by.** The review of 273faac.

**How it showed.** Campaign seeds 693, 1029, 1077, 500542 and 501283 missed P4's 30 s. They have drawn other runs since.

**Cause.** The slow pace went by what members had said of other calls in the last minute.

**Fix.** In both clients it needs more than a third of the stream's own open calls to be waiting. While the Go client puts a resend off for a section that was full, it asks others for the receipt.

**Test.** `TestAnEarlierOverloadBuysLiarsNoTime`, `TestSeedsInWhichAClientWaitedForLiars`, and "an earlier overload buys liars no time" in TypeScript.

**Cost.** In a section that is really full, each stream that waits calls up to nine members in 25 s, where it called two.

**Attacked.** Only read, and no attack was run. Only tellers with open calls count, and a third of liars are too few.
