# KN3. A device could miss mail, and a drain could hide that

State: fixed.

**Found by.** A review of what the documents and the journal admitted.

**How it showed.** By reading, in three ways.

1. A reader that was running when a device was added dropped that device's mail, if the member that it called lagged or lied.
2. In a section with no room for their rules, two first readers took each other's mail.
3. `recv --drain` exited with 0 for missed mail at its first run, after any discard on its machine, and if it could not get the count.

**Cause.** A complete acknowledgement proves itself, and the reader learnt of a new list only from the member that it called. A first reader whose rule got no receipt went on unasked. The command excused the whole total, and not the part that was no surprise.

**Fix.** [The design](../device-cursors.md) has the first two.

1. A listed reader signs for a letter only once a quorum, asked afterwards, has confirmed its list.
2. A quorum grants a mailbox without a list to one reader, whose first acknowledgement then keeps others out.
3. A drain fails for all that has gone since its reader was last refused as unlisted, less exactly what a discard on its machine has added. It exits with 6 if it cannot get the count.

**Test.** `TestChangesOfTheDevices`, `TestMembersSayWhetherAListIsTheirs`, `TestAMailboxWithoutAListIsGrantedToOneReader`, `one drain fails` in `TestLive`, and `flush.test.ts`.

**Cost.** A quorum read for each batch of a listed reader's acknowledgements, so a flush takes two rounds. Without a quorum such a reader frees no room. A first reader pays one more round, once.
An added device's first drain also fails for mail that others read between its refusal and its addition, since nothing records the count at the addition.

**What is left.** Only while a section has no room for a rule: two readers with the same `--device` number are not kept apart, and a numbered reader keeps others out only by its grant. A grant is kept in memory, for a minute.
