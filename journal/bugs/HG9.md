# HG9. On a slow line, 1,000 streams from one sender make drains fail

State: fixed.

**Found by.** An independent test of order and streams, on real processes, in 2 of 2 runs.

**How it showed.** In a healthy section of 25, at 256 kbit/s upstream, both clients' drains gave all letters as unchecked and ended as incomplete. TypeScript's `receive` gave none in 180 s.

**Cause.** A drain sends its cursors, 41 bytes for each stream, to 24 members at once. That takes 31 s of the line, and only arriving bytes count as progress.

**Fix.** In both clients a drain's large requests take turns on the line, and the time of each member's first is no stall. See [slow lines](../slow-lines.md#many-streams).

**Test.** `TestManyStreamsOnASlowLine/Drain`, in `client`, with `/DrainWithoutQuorum`, and `line.test.ts`. `make open-bugs ONLY=HG9` runs [the script](../../internal/livetest/openbugs/scripts/hg9.py).

**Cost.** With hundreds of unacknowledged streams, a drain on a fast line takes one more round trip, to measure that line. A drain without a quorum ends later, by the time of one request to each member.
