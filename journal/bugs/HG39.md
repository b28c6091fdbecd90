# HG39. On a slow line, `mailbox` can neither list nor block while mail from hundreds of senders waits

State: fixed.

**Found by.** An independent test of the commands, on real processes, in 2 of 2 runs.

**How it showed.** At 256 kbit/s, in a section of 22, with mail from 300 senders, `mailbox` downloaded 4.8 MB and exited with 1. So did `--block`, which lists first.

**Cause.** All members are asked at once, and each page has a fixed 8 s. The pages share the line, so too few are in time. Each round also began every listing again, a discard sent all members their acknowledgements at once, and the timeouts of the command and the gateway were for the whole.

**Fix.** A node's first page has 4 KiB, and later ones 64 KiB. In both clients later pages, and a discard's acknowledgements, take turns on the line, and a listing outlasts its round. The command's and the gateway's timeouts start again with each step that is progress. See [slow lines](../slow-lines.md#many-streams).

**Test.** `TestManyStreamsOnASlowLine/List`, in `client`, with `/EndlessList`, and `TestAListingComesInBoundedPagesOfWhichTheFirstIsSmall`. `make open-bugs ONLY=HG39` runs [the script](../../internal/livetest/openbugs/scripts/hg39.py).

**Cost.** A listing of over 32 streams takes one or two more round trips.
