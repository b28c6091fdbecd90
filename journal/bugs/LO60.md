# LO60. A gateway lost replies and confirmations that came before its journal had their receipt

State: fixed.

**Found by.** Three independent tests, of the clients, the core and the operator's tools, on real processes.

**How it showed.** A gateway was stopped with 250 questions pending. At its next start its webhook took all the answers, and 250 confirmations and 181 replies then gave 204 for good.
A restored gateway showed a reply, and gave 204 for it after a restart.

**Cause.** [WA12](WA12.md)'s fix saved an answer only in a place that its receipt had made. An earlier answer was only in a cache, and was acknowledged all the same. A key that was known only from the log never got a place.

**Fix.** Every answer is saved before the program gets it. One without a place is a *stray*, which its record takes up later. After each 256 strays the gateway reads its key log, and drops those that can belong to no key.
A key that is known only from the log now serves its confirmation too, where it gave 409.

| Also considered | |
|---|---|
| Make the place when the message is signed | A file has no ID by then, a message can move, and another copy signs elsewhere. |
| Hold the acknowledgement back until the receipt | One dark section would stop a sender's mail, and it does nothing for a copy. |
| Read the log before passing on each stray | Any stranger could slow the reading to a letter for each round trip. |

**Test.** `TestAnswersThatComeBeforeTheirReceiptAreKept` has each state of the journal against each of the log. `TestStraysTakeBoundedRoom`. `TestApplications/a_gateway_keeps_answers_to_keys_that_only_its_log_has`.

**Cost.** A sync for each stray, and a round trip for each 256. Without `--salvage`, reading waits there while the key log cannot be read.
A stray for a file or a moved message can still be dropped, if its sender follows it with over 256 answers to no key before the receipt comes. An answer that only a lost disk had is [WA54](WA54.md).
