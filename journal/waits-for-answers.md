# Waits for answers

**The problem.** One cache of 8 MiB decided which answer was the first, held the only copy of acknowledged ones, and told an onlooker when to begin again. Its evictions gave a wrong answer ([WY1](bugs/WY1.md)), a hang ([GY2](bugs/GY2.md)) and a livelock ([GY3](bugs/GY3.md)).

**The rule.** A wait returns the first reply that has a receipt and has not been taken, in bounded time, whatever else is in the mailbox and whoever else waits.

**Chosen.** The three jobs are apart. Each reading has the fingerprints of the keys that it has passed. The follower never goes back, and drains take turns to fetch what it has passed. What the application has read from its partners goes on a shelf.

| Option | Why it lost |
|---|---|
| Restart the follower only once it has reached the mailbox's end | A follower does not know when it has. |
| Only a larger set of forgotten keys | Waits for early answers would still restart the look, and starve a wait for a late one. |
| An onlooker for each wait that was missed | Nothing would bound their number. |
| Keep each reply with its letter's record | A client without a directory has no records. It also takes a new stored format, and a sync for each reply. |
| A larger cache in memory | Every busy Go reader would pay for it. TypeScript's shelf is in memory, since its stores would take a file for each answer. |

None of the losers was built or timed.
