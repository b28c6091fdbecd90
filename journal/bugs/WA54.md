# WA54. A restored gateway denies an answer that its program took while the key log was out of reach

State: open.

**Found by.** The sweep of restores for [LO60](LO60.md).

**How it showed.** A worker acknowledged a reply, and the gateway was put back to a backup from before it came. `GET …/reply` gave 204.

**Cause.** The network has dropped the reply, and only the lost journal said that it had come. A lost state does the same, and so does a second copy that is the same device.

**Fix.** In [format 5](../gateway-keys.md#format-5) the log gets a mark for each answer, and a marked key whose answer is gone gives 410. The mark sets out when the answer is read, and only the acknowledgement waits for it. At each start the answers that a journal has are marked too, so those of earlier releases are.

A first try wrote marks as spent keys, before the program got the answer. Its three faults are cured:

| Fault | Cure |
|---|---|
| Four of ten answers came before the log had the receipt, and got no mark. | A claim's ID counts too. A file has no ID, so its key takes up to 16 marks for any answers of its recipient. Each names the ID that it answers. |
| Marks were never freed. | They go with their key. |
| All reading stopped while the log could not be written. | An acknowledgement waits 5 s at most, and not at all for a full log. |

So a copy can still give 204 while the mark is unwritten: if the log is full or has been out of reach for 5 s, or if the answer is to a message that has moved to another stream, and overtakes its receipt. An answer that another program acknowledges or discards gets no mark.

**Test.** `TestApplications/a_gateway_knows_of_replies_that_its_lost_state_had`, `TestAnAnswersMarkLastsAsLongAsItsKey`, `TestAnswersToNoKeyTakeBoundedRoomInTheLog`, `TestAnAcknowledgementWaitsForItsMark`.

**Cost.** About 23 bytes for each answer, in a page that answers share. A post that follows an answer at once can wait behind that page. Answers to no key share a round trip to a quorum, and a 204 takes one more.

**Since then.** A full log takes marks ([WX26](WX26.md)). What is left is an answer that is acknowledged while the log cannot be written, if the state is lost before it can. `TestAnAcknowledgementWaitsForItsMark` is expected to fail for that.
