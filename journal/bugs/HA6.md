# HA6. After a checkpoint, a merge stands still for up to an hour

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A section was off for seven hours as it was about to yield. After the operator's checkpoint, its mail took 54 minutes more.

**Cause.** The yield was waiting among the sibling's candidates. The checkpoint confirmed it but made no key, so the sibling noticed nothing, and never started to copy the yielded state.

**Fix.** The atlas reports a change when a checkpoint gives a neighbour a successor.

**Test.** `TestASiblingAbsorbsAtOnceWhenACheckpointConfirmsTheYield`, in the simulator.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
