# AK1. A device that replaced another with an overlap inherited its acknowledgements

State: fixed. It left [AK3](AK3.md).

**Found by.** A tester who was attacking the clients' fixes, on real processes.

**How it showed.** Device 1/2 read three letters while 2/2 was off. A third was added, and read one of them as 3/3. The first was given up, and the third took its number, with its own state.
Its drain ended as complete and empty. Once 2/2 had read, the other two letters were dropped.

**Cause.** Members kept a stream's notes under every count, and a note names only a number and a count. So the note of the former 1/2 spoke for the next.

**Fix.** An acknowledgement makes that stream's notes under lower counts void. A note may be lost at any time, so that is always safe: the device is served the mail again, and acknowledges it again.
The notes are kept in the order in which they came, which tells the void ones. A member takes such a one again from a client, and not from another member. The clients have not changed.

**Test.** `TestADeviceInheritsNoAcknowledgement` and `TestAnAcknowledgementThatWasVoidStaysSo` in `internal/protocol/core`, and three planted bugs.

**Cost.** While one device has been told of a higher count and another has not, the second may download the waiting mail again. After the count has fallen, an acknowledgement that goes no further than a void one counts only at the members that a device gives it to, as a flush does to all. The others serve that mail once more.

**Tries that failed.** At first members simply forgot those notes. On real processes the case then still showed in two runs of ten, since a member that was slow to pass the old note on brought it back. [AK3](AK3.md) has those that were rejected.

**Attacked.** A tester attacked it on real processes, and found [AK4](AK4.md).

**Since then,** [a list of keys](../devices.md) has replaced this fix and its tests.
