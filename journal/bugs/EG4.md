# EG4. The simulator cannot see what follows from pausing a peer or charging a stranger

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** ME6 passed every simulated test.

**Cause.** Its frames had no host, so all counted as those of the node's own machine, and it ignored `Effects.Pauses`.

**Fix.** Each simulated node has an address of its own, and nothing is read from a paused connection until its time is up.

**Test.** `TestAPeerThatAMachineHasPausedIsReadOnlyLater`.

**Cost.** None.
