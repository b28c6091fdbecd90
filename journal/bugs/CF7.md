# CF7. With over 256 streams, mail that waits for another device can still hide missed mail

State: fixed. It is what is left beside [CF6](CF6.md).

**Found by.** The developer who fixed CF6, with faked members.

**How it showed.** A device had missed two letters, and had acknowledged one in each of 257 streams that the other device had yet to read. It was told of one.

**Cause.** A question names at most 256 streams, and what a reader has had of any other is taken to have left. It names those that it has acknowledged last, but after a restart it does not know which those are.

**At first** none yet. A word would have to count the letters that one device has acknowledged and that are still there, which is a new field.

**Fix.** A member's counts of dropped mail now include what the asking device has acknowledged and is still there. So a question need not name those streams, and the reader no longer guesses which to name.

**Test.** `TestADeviceWithManyStreamsIsToldOfAllThatItHasMissed` in `client`, and `TestMembersCountWhatADeviceHasAcknowledged` in `internal/protocol/core`.

**Cost.** None.

**Tries that failed.** CF6's fix is as far as one question goes. Several were ruled out, and not built. Different quorums answer them, so to add up what is agreed in each would let liars and one member that is ahead count a letter twice, and to add up each member's own words may leave too few who have answered all.
