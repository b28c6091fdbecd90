# HG19. A TypeScript client that has been idle cannot send while the anchors are down

State: open.

**Found by.** An independent test of forks and partitions, on real processes, in 2 of 2 runs.

**How it showed.** An open client sent nothing for longer than a key lives. Two anchors went down, and its next message had no receipt in 60 s. A gateway that was as idle had its receipt at once.

**Cause.** This is from reading the code. Go refreshes its section's key on a timer. `section.ts` looks only when it is used.

**Fix.** None has been tried. One idea: refresh the key once in each renewal interval while the client is open.

**Test.** `TestOpenBugs/HG19` is expected to fail. `make open-bugs ONLY=HG19` runs [its script](../../internal/livetest/openbugs/scripts/hg19.py).
