# SD1. Mail is late if most of a section restarts in a handover, beside a hostile third

State: open.

**Found by.** The simulator, in seeds 400802 and 401584 at ef927ff, of some 2,800.

**How it showed.** A message had not arrived 30 s after the last fault. In 80 scripted runs of that fault the longest wait that was seen to its end was 41 s.

**Cause.** Members that restart while a key is being closed sign no mail until the next key. But the handover keeps the pace of one during which mail still flows, and liars use up each of its waits: 8 s of copying, a first round of 9 s, and 2 s for each further hostile leader.

**Fix.** None.

**Test.** `TestMailIsInTimeThoughAllRestartInAHandoverBesideAHostileThird` is expected to fail.

**Tries that failed.** Members hurried the handover if too many were unsure for a quorum. Both seeds passed, but one gained under a second, so that was partly chance. It was not kept, since it cuts the time for copying just when members differ most: after a restart with a backlog, or on full machines.

**Known issue.** If most of a section restarts during a handover and a third of its members are hostile, mail can take somewhat over 30 s from the restart. Nothing is lost.
