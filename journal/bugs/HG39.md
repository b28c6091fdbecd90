# HG39. On a slow line, `mailbox` can neither list nor block while mail from hundreds of senders waits

State: open.

**Found by.** An independent test of the commands, on real processes, in 2 of 2 runs.

**How it showed.** At 256 kbit/s, in a section of 22, with mail from 300 senders, `mailbox` downloaded 4.8 MB and exited with 1. So did `--block`, which lists first.

**Cause.** This is from reading the code. All members are asked at once, and each page has a fixed 8 s. The pages share the line, so too few are in time.

**Fix.** None has been tried. One idea: extend a page's time while bytes arrive, and do not ask again those who have answered.

**Test.** `TestOpenBugs/HG39` is expected to fail. `make open-bugs ONLY=HG39` runs [its script](../../internal/livetest/openbugs/scripts/hg39.py).
