# LX22. The TypeScript client lost records when its clock was set back

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** After a step of 5 s, 13 to 35 of some 700 delivered messages had no record.

**Cause.** Serials began again from the clock, which has only milliseconds, and two letters with one serial counted as one.

**Fix.** While the clock is behind the highest serial, `Serials` passes over those that the ledger and the pending letters have. Until it has read those, it goes on above the highest.

**Cost.** A few letters just after a step are dated by the clock from before it.

**Test.** "gives each letter a record of its own" in `records.test.ts` draws steps and restarts.
