# RS2. An order that had done its work let an old quorum fork its key

State: fixed.

**Found by.** A review of rescues, in the simulator.

**How it showed.** An order ended a section's wait, and the section went on while the anchors were off. They came back after its key had expired, and all four signed for a successor that the old secrets had made.

**Cause.** An order that named no successor allowed any, for twelve hours. Its signers had been told only that it ends a wait.

**Fix.** Anchors sign for a successor that the order does not name only if the key had expired at the drafting, or is an interim key. In both cases the true successor needed their votes, which bind them.

**Test.** `TestAnEarlyOrderForksNoKey`.

**Cost.** If a key expires while its order gathers signatures, that entry starts afresh. Commands that [wait](../standing-word.md) sign it again by themselves.
