# SM1. Nodes at one IP address race for a slot, and each loser waits five minutes

State: fixed.

**Found by.** The rehearsal of [the check on separate machines](../separate-machines.md), at 83e436b7, with eleven nodes at each address and `--dial-back 2s`.

**How it showed.** 26 of 132 nodes stayed `applying` for minutes, across restarts, while `status` said that they would get a ticket "in about 0s". One applied at 21:44:11, and had its ticket at 21:49:16.

**Cause.** Applicants at one address are all told that the same slot is free, and claim it. The anchors sign for the first. The others keep their claims until those are stale, which takes `dial-back` and `skew` together.
With the default of four hours the address needs nearly that long to pay for the next ticket anyway, so it shows only in a trial network.

**Fix.** An applicant drops its claim once so many anchors have given the slot to another that the rest cannot certify it.

**Test.** `TestNodesAtOneAddressGetTheirTicketsOneAfterAnother`.
