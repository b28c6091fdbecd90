# K5. A device that was not told of the others could miss mail without a word

State: fixed.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Two readers shared an identity, neither with `--device`. One acknowledged a message, and the other's drain ended as complete and empty.

**Cause.** A reader learnt of a miss only from a later letter of the same stream, or from the rank of a later stream, which leaves out the ends of those that it knows.

**Fix.** Heads stay for good, so a member can say how many messages have ever left a mailbox, from each sender and from all. It signs those totals in its Marks, and a reader subtracts what it has had. An honest member's word gives no more than the truth, so a count that over a third reach is never invented.
That replaces the count by ranks. A sender's next letter has the number, and `Missed` in Go and `missed` in TypeScript ask for the mailbox's at any time, until a quorum says no more. `recv` asks as it ends and each minute while it waits, and warns when the total has grown. The gateway logs it.
An only device still acknowledges for all: that is what lets mail be dropped.

**Test.** `TestADeviceIsToldOfAllThatItHasMissed` and `TestAReaderIsToldOfMissedMailThoughNoMoreComes` in `client`, `TestLive/healthy/missed_in_silence`, and `order.test.ts`.

**Cost.** Two more fields in a member's word, a count in memory for each mailbox and each of its senders, and one more question in each `recv` and in each minute of a reader that waits. A reader's own discards count as missed.

**Attacked.** In three random histories two readers took turns, with two senders that restarted, and in one with members that restarted. `Missed` was exact each time, the letters' counts never exceeded it, and no confirmed letter came back.
