# HG73. While a leader's disk was full, a file moved at one part in 3 s though a quorum had room

State: fixed.

**Found by.** The script of [HG5](HG5.md), on real processes, in 2 of 5 runs.

**How it showed.** The leader's disk was full, and the other three had room. Files of 6 MiB were still going after minutes. Nothing was lost. In the model, 20 parts take 60 s, and one second if the leader has room.

**Cause.** This is from a trace in the model. A full member keeps the lead, and the others pass parcels for the section's inboxes to it. It turns each away, in `Inbox.turnAway`.
Another member records the parcel only after retries and timeouts, and the next parcel goes the same way. A full leader in the sender's section alone costs no time, since it hands a send back at once.

**Fix.** A member says in its `Ping` whether it turns parcels away, for its disk or for its allowance, and tells all members of each change. Such a member leads only if no other can, also when the order is drawn by lot, and is in no crew.

**Test.** `TestALeaderWhoseDiskIsFullSlowsNoFile`. `TestAMemberWhoseDiskIsFullSlowsNoFile` fills each member of one or two sections in the middle of a file.

**Cost.** A byte in each `Ping`, and a change of leader when the leader's disk fills or has room again.
