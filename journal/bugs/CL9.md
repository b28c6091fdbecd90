# CL9. Mail from one honest sender was read out of order

State: fixed. PR5, K7, OR2, OR3.

**Found by.** The review of 273faac.

**How it showed.** Ten messages, each with its receipt before the next client was opened, were read as 2 5 10 7 6 4 3 9 1 8. `send`, the gateway and `send` again were read as 1 3 2.

**Cause.** Each directory, and each client without one, drew a random stream, and nothing ordered streams.

**Fix.** A quorum of the sender's section gives each new stream a rank, and a reader holds it until a later drain is complete: see [the journal](../streams.md#order-across-streams). An acknowledgement covers the sender's earlier letters in any stream.

**Test.** `TestApplications/order_holds…` in `internal/livetest`; `TestMailIsReadInTheOrderOfItsSender` and `TestOrderAndAcknowledgementsHoldThroughLostAndOldState` in `internal/livetest/record`; `client/order_test.go`; `TestRanksKeepOrderThroughFaults` in the simulator; `order.test.ts`.

**Cost.** A first message has a rank, and there is a new call, `Marks`. A new stream takes a call to each member and one more round trip, and its reader a drain of a quorum.
It is not accepted until the earlier mail to that recipient is delivered, so with the destination down a second `send` exits with 8. A reader's `number` starts again with each stream.

**Attacked.** A sender that outpaces the application kept a reader from all new streams: see [BE1](BE1.md). Long streams of two senders, read slowly through several drains, came once and in order. Reading found no way round the shedding of parked mail, ties of rank, unranked sends, or `again`, whose repairs are rationed.
