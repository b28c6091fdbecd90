# HG37. A running reader never salvages if the member that it reads from survives

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** Three of four nodes were killed while a gateway with `--salvage` was behind. Its webhook had nothing for three minutes. A new `recv --salvage` had the mail after 30 s.

**Cause.** The follower turned to a salvage only when its member failed. That member asks for witnesses of new mail for as long as the call lasts. TypeScript's reader moves to another member every 30 s, and so notices.

**Fix.** A follower that would salvage drains as soon as an audit fails or goes unanswered. Only a drain that stalls leads to a salvage, so hostile members still cannot bring one about.
To have the member end the call instead would not help if it is frozen, or lacks mail that another survivor holds.

**Test.** `TestARunningReaderSalvagesWhicheverMemberSurvives`. The case on real processes passes.

**Cost.** With `--salvage`, one drain for each audit of a member that is down.
