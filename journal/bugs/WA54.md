# WA54. A restored gateway denies an answer that its program took after the backup

State: open.

**Found by.** The sweep of restores for [LO60](LO60.md).

**How it showed.** A worker acknowledged a reply, and the gateway was put back to a backup from before it came. `GET …/reply` gave 204.

**Cause.** The network has dropped the reply, and only the lost journal said that it had come. A lost state does the same, and so does a second copy that is the same device.

**Fix.** None is built. The key log could say of each key that it has been answered, so that a copy gives 410. That must be written before the answer is acknowledged. So each answer would wait for a write, and reading would stop with the log.

**Test.** `TestApplications/a_gateway_knows_of_replies_that_its_lost_state_had`.
