# OR1. Two clients that both go on sending as one identity can be read out of order

State: fixed.

**Found by.** The fix for a gateway and one-off sends that [took turns](../turns.md).

**How it showed.** Two clients alternate, each after the other's receipt, and 1, 2, 3, 4 are read as 1, 2, 4, 3. Or a client sends 3 while its 1 still awaits a receipt, and that is read before another client's 2.

**Cause.** A rank counts streams, and that count does not change when two old ones alternate. A stream that is busy asks for no rank.

**Fix.** Every message is [ranked by its client's clock](../polls.md), and its certificate tells a reader of the sender's other streams.

**Test.** `TestTwoClientsThatGoOnSendingAreReadInOrder`, `TestTurns` and `TestACertificateTellsOfTheSendersOtherStreams`.
