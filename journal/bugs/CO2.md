# CO2. During a partition every member filled a window of its own, and all were let go at the healing

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** When a partition of 240 processes healed, 227 coordinators had 11,126 messages in flight, where 8 leaders would have had about 400. That set off [CO1](CO1.md).

**Cause.** A section without a quorum is idle. So its members were calm, and overruled the leader that rightly told them to wait.

**Fix.** A member whose own round lacks a quorum overrules nothing, nor for 5 s after. No leader can bring that about, since it takes over a third of the members.

**Test.** `TestMembersDoNotEachFillAWindowWhileTheirSectionHasNoQuorum`. Without the fix the member admits 48 of 60 calls by itself.

**Cost.** For 5 s after an outage, a leader that falsely says to wait is believed. The backlog still takes as long as the machines need: [RC2](RC2.md).

**Attacked.** `collapse-heal.json` on three cores drained 12,000 messages at over 100 a second in every 30 s, from 5 s after the healing.
