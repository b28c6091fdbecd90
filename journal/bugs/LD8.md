# LD8. A reserve was called ready before it had caught up, and when it heard nobody

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A wiped reserve answered `/readyz` with 200 when it had copied none of 18 MB. So did one that was started while all other nodes were down.

**Cause.** The stage `reserve` says only that a node has no seat, and readiness went by the stage.

**Fix.** As for [LD7](LD7.md): a reserve that has yet to catch up `lacks` mail.

**Test.** `TestAReserveIsNotReadyUntilItHasCaughtUp`, in the simulator.

**Cost.** A reserve is not ready for a moment at each handover, as a member is not.

**Attacked.** A tester attacked it on real processes, and it held.
