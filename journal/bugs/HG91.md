# HG91. A gateway's readings flood their shared line, and a small backlog is not read

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 3 of 3 runs.

**How it showed.** A gateway with 20 identities in `--others` returned to 3 MB of mail at 1 Mbit/s. It had 12 of 80 letters after 305 s and 38 MB. With 200 identities the same happened at 10 Mbit/s.

**Cause.** Each reading judged the line by its own bytes. It took a share of under 128 kbit/s for a slow member, and asked further members for the same page.

**Fix.** All readings of a `Transport` share one `Downlink`, which rations such requests while the line is busy. A connection on which a frame is arriving no longer counts as silent. See [slow lines](../slow-lines.md#copies-of-one-page).

**Test.** `TestReadingsShareASlowLine`, in `client`. `TestAMemberThatKeepsAFastLineBusyHoldsNoCrowdOfReadings` guards the defence against a trickle.

**Cost.** While the line is busy, a silent member can cost its readings 15 s each time that one of them tries it, and a drain without a quorum takes longer to say so. A hostile member can make the line seem busy.
