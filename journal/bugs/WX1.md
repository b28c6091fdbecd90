# WX1. A gateway withdrew a message that had been delivered

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** After a loss of state, a key was posted again and then withdrawn with 204, though its recipient had the message.

**Cause.** A key that an unread log did not have counted as never used.

**Fix.** A withdrawal keeps its message from the log, has the log read, and only then decides. A run that has never read its log answers 409. If only this reading fails, as in an outage, the 204 has the header `Lanternet-Unchecked`: only a copy that runs at the same time can then have sent the key. See [the decision](../unread-key-log.md).

**Test.** `TestAWithdrawalAsksTheLogWhetherACopyHasSentTheKey`.

**Cost.** A withdrawal takes a round trip to a quorum. A gateway that was started during an outage withdraws nothing.
