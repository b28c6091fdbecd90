# WA54. A restored gateway denies an answer that its program took after the backup

State: open.

**Found by.** The sweep of restores for [LO60](LO60.md).

**How it showed.** A worker acknowledged a reply, and the gateway was put back to a backup from before it came. `GET …/reply` gave 204.

**Cause.** The network has dropped the reply, and only the lost journal said that it had come. A lost state does the same, and so does a second copy that is the same device.

**Fix.** None is kept. We tried writing a mark into the key log, as a spent key, before the program gets an answer, and giving 410 for a marked key whose answer is gone. The test below then passes. Each mark held the reading up for 6 to 14 ms, on one machine. It was dropped for three reasons:

- An answer that comes before the log has its message's receipt got no mark: four of ten in those tests. Marking every answer would let strangers fill the log.
- A spent key is never freed, so marks would use up the log's room for good.
- All reading stops while the log cannot be written.

Two bits in the key's own entry would be freed with the key, and need a new format of the log. Early answers would have to stay unacknowledged until their receipts come.

**Test.** `TestApplications/a_gateway_knows_of_replies_that_its_lost_state_had`.
