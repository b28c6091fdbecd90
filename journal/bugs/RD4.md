# RD4. Waiting for answers takes quadratic memory and time

State: fixed.

**Found by.** A stress test, in 4 of 4 runs.

**How it showed.** A gateway that did not read its mail fetched 1,000 confirmations, one after another. It then had 1,066 MB, and took 223 ms of CPU for the next. After 100 those were 27 MB and 29 ms.

**Cause.** Each wait opened an onlooker, which read the whole mailbox and kept its own copy of every answer. The one answer that the client kept pointed to that onlooker. TypeScript read the whole mailbox for each wait too.

**Fix.** Onlookers keep no answers, and no answer points to one. A client keeps its onlooker, and each reading goes on from the last. The same 1,000 confirmations then took 12 to 14 ms of CPU each after the first hundred, and the gateway had 45 MB. That was one run, on three shared cores.

An onlooker has a cursor for each stream that it has met, and would grow for ever beside a program that acknowledges its mail. So it is replaced once it has read as many letters again as at first, and 256 more. That reads each letter at most three times.
It is also replaced if it has passed an answer that is wanted, and no longer kept.

We thought of keeping the reading open for a minute after each wait. That helps no search, and would hold a subscription for each of a gateway's thousands of identities.

**Test.** `TestAWaitReadsNoAnswerAgain`, in `client`; `TestAnOnlookerIsReplacedInProportionToItsMailbox`, in `clientcore`; and "a wait opens no earlier answer again", in TypeScript.

**Cost.** An idle onlooker keeps its cursors, and the parts of any unfinished file. With over 65,536 answers that are unacknowledged and no longer kept, each wait still reads the whole mailbox.
