# GA12. Two gateways each acknowledged the copy of a key that the other kept, and the key was sent again

State: fixed. It was left by [SR2](SR2.md), and the first fix of [GA3](GA3.md) made it likelier.

**Found by.** A tester who was attacking those fixes, on real processes, twice in five runs.

**How it showed.** With mailboxes of 1 MiB, two gateways kept 450 keys while others came and went. A fresh copy then lacked 187 of them, and a post made a second message.

**Cause.** A letter was spare once an equal entry had been read later. But two gateways write two streams, which each may read in another order.
By reading, the tester also found that a letter which was read before its receipt came passed for unread, so that nothing kept it. That needed only one gateway.

**Fix.** Each letter has an edition, which is higher than any that its writer has seen, with a lot for ties. All copies keep the highest edition of an entry.
Two more hazards of a second writer are closed with it. A deletion stays while a later letter has the use that it ended, and a drain that has missed letters is followed by another.
A letter that has waited 10 s has the reserve give way even without a refusal, since it may be behind one of a stopped copy that has no room.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestCopiesAgreeOnOneMessageForEachKey` and `TestApplications/two_gateways_share_their_keys` demand the outcome.

**Cost.** About twelve bytes in each letter of the log, and one more drain at most starts.

**Test checked.** That one had gone with the first fix of [GA3](GA3.md). It is back, for two copies with one device number.
