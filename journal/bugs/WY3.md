# WY3. Work queues and `recv` went on with a sender's mail after a block or a discard

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** Half a minute after `lanternet mailbox --block`, `work`, a webhook, leases and a slow `recv` still handed out the sender's letters. After `--discard` they confirmed each.

**Cause.** A queue asked only about senders with a failing job, and a reader never about the letters that it had in hand.

**Fix.** In Go and TypeScript, a queue asks every 10 s about all its jobs, except salvaged ones in Go. So does a reader about the letters in hand, and it starts over if any has gone. `Allows` says no for a letter that has gone, so that is not confirmed.
A queue does not remember its own acknowledgements as discards, since a rollback can give their numbers to other letters. Nor does it judge a late file by its last part, which may have been acknowledged before the others came.

**Test.** `TestHealthyJobsEndWhenAnotherClientDiscardsThem`, `TestASlowReaderDropsWhatAnotherClientDiscards`, `TestADiscardedLetterIsNotToBeConfirmed`, and their twins in TypeScript's `workqueue.test.ts`.

**Cost.** Up to two questions every 10 s from a busy reader. Fetched letters can still come for 10 s, and `--confirm-all`, which asks nobody, confirms those.
