# RM3. The bodies of a copy that was never finished stayed for good

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** By reading. Bodies that repair fetched ahead of an inbox's head were in no box, so they were charged to nobody and never deleted.

**Cause.** They go straight to where the box will need them, and a sweep looked only at what had been set aside.

**Fix.** Each is noted where the sweep looks. That deletes it unless its box holds it by then, or a tree that is kept names it.

**Test.** `TestASweepTakesTheBodiesOfACopyThatWasNeverFinished`.

**Cost.** One small write for each body that is copied. A copy that is abandoned for longer than a sweep starts that inbox again.

**Attacked.** Only read, and no attack was run. A sweep spares the trees of running copies, does not run while a key is sealed, and a copy looks for all its bodies again before it uses them.
