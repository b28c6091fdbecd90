# LB1. The lab lost a message's trace where the coordinator voted last

State: fixed.

**Found by.** CI, where `TestSmoke` failed once, with all its mail delivered. It then failed in one run of two beside full cores.

**How it showed.** Over a tenth of the usual wait was "untraced".

**Cause.** The recorder took an arriving proposal for the only cause of a vote. A coordinator receives none, so its own vote made no step. That vote waits for a sync, and on a slow disk it is often the last of its round.

**Fix.** A coordinator's own vote has the causes of its proposal. Beside full cores the untraced share fell from 8.6 and 10.7% to 0, 0.3 and 0.6%. `TestSmoke` is unchanged.

**Test.** `TestAJourneyGoesThroughTheCoordinatorsOwnVote`.

**Cost.** None.
