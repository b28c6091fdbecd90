# HA4. One member pauses its section for minutes with 2,500 empty messages

State: gone.

**Found by.** The review of 273faac.

**How it showed.** One member gave each fellow 100 certified messages that no other had, and crashed. The next handover paused mail for 3 min 45 s.

**Cause.** Each round of the agreement started a new copy, which fetched every certificate again, and no round was long enough.

**Fix.** A copy now uses the evidence that an earlier one has kept, and members [copy before they seal](../junk.md). The same attack makes a pause of 2 s.

**Test.** `TestEvidenceThatWasFetchedInOneRoundCountsInTheNext`, in the simulator.

**Cost.** None beyond that of copying before the seal.
