# HG9. On a slow line, 1,000 streams from one sender make drains fail

State: open.

**Found by.** An independent test of order and streams, on real processes, in 2 of 2 runs.

**How it showed.** In a healthy section of 25, at 256 kbit/s upstream, both clients' drains gave all letters as unchecked and ended as incomplete. TypeScript's `receive` gave none in 180 s.

**Cause.** This is from reading the code. A drain sends its cursors, 41 bytes for each stream, to 24 members at once. That takes 31 s of the line, and only arriving bytes count as progress.

**Fix.** None has been tried. One idea: ask a few members at a time while there are many cursors. The script shows only the Go drain.

**Test.** `TestOpenBugs/HG9` is expected to fail. `make open-bugs ONLY=HG9` runs [its script](../../internal/livetest/openbugs/scripts/hg9.py).
