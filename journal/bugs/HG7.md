# HG7. A running reader on a slow line stops getting mail after about 2,000 streams

State: fixed.

**Found by.** An independent test of order and streams, on real processes, in 2 of 2 runs.

**How it showed.** `recv` had read one message from each of 2,200 senders. At 256 kbit/s it then printed nothing in 120 s, filled its uplink, and gave no error. A new `recv` worked.

**Cause.** `reader.seen` names every stream that the reading was ever served. That request needs 2.8 s, and `follower.ring` drops a member after 2 s.

**Fix.** A reader forgets a stream 5 s after a member has taken its last acknowledgement. A member's 2 s begin once the request can have left. See [slow lines](../slow-lines.md#many-streams).

**Test.** `TestManyStreamsOnASlowLine/Follow`, in `client`. `make open-bugs ONLY=HG7` runs [the script](../../internal/livetest/openbugs/scripts/hg7.py).

**Cost.** A member that has not heard of an acknowledgement after 5 s serves that mail again. With many unacknowledged streams, a silent member is noticed later by up to 3 ms for each.
