# HG7. A running reader on a slow line stops getting mail after about 2,000 streams

State: open.

**Found by.** An independent test of order and streams, on real processes, in 2 of 2 runs.

**How it showed.** `recv` had read one message from each of 2,200 senders. At 256 kbit/s it then printed nothing in 120 s, filled its uplink, and gave no error. A new `recv` worked.

**Cause.** This is from reading the code. `reader.seen` names every stream that the reading was ever served. That request needs 2.8 s, and `follower.ring` drops a member after 2 s.

**Fix.** None has been tried. One idea: leave acknowledged streams out of `seen`, and allow for the time of the upload.

**Test.** `TestOpenBugs/HG7` is expected to fail. `make open-bugs ONLY=HG7` runs [its script](../../internal/livetest/openbugs/scripts/hg7.py).
