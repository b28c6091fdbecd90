# HG19. A TypeScript client that has been idle cannot send while the anchors are down

State: fixed.

**Found by.** An independent test of forks and partitions, on real processes, in 2 of 2 runs.

**How it showed.** An open client sent nothing for longer than a key lives. Two anchors went down, and its next message had no receipt in 60 s. A gateway that was as idle had its receipt at once.

**Cause.** Go refreshes its section's key on a timer. `section.ts` looked only when it was used.

**Fix.** An open client looks its section up twelve times in a key's life. The timer keeps no program running.

**Test.** "an idle client follows its section until it is closed", in `trust.test.ts`, and `TestOpenBugs/HG19`.

**Cost.** One call in each half hour.
