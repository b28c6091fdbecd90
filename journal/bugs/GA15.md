# GA15. Two running gateways with one device number can fill their log so that neither can write

State: open. It came with the fix of [SR2](SR2.md).

**Found by.** A tester who was attacking that fix, on real processes, four times in four.

**How it showed.** With mailboxes of 1 MiB, two gateways that shared a log kept over a thousand keys. Neither gave a 429. Then both said that they could not write, and deletions and messages waited for minutes, through a restart too.

**Cause.** By reading: each counts the reserve as its own, and counts letters that the other has acknowledged. Each also forgets a refusal when the other moves the horizon. So they take keys until nothing is spare.

**Fix.** None was tried. Since [GA3](GA3.md) gateways share a log only if they have one device number. They would have to agree on which of them writes.

**Test.** `TestTwoCopiesDoNotSpendOneReserveTwice`, in `internal/gateway`, which is expected to fail. It shows the first cause, and not the stall.

**Known issue.** Two gateways that run at once with one identity and one device number can fill the mailbox that keeps their keys, so that neither can send or delete. No key is forgotten. Give each a number of its own.
