# CF7. With over 256 streams, mail that waits for another device can still hide missed mail

State: open. It is what is left beside [CF6](CF6.md).

**Found by.** The developer who fixed CF6, with faked members.

**How it showed.** A device had missed two letters, and had acknowledged one in each of 257 streams that the other device had yet to read. It was told of one.

**Cause.** A question names at most 256 streams, and what a reader has had of any other is taken to have left. It names those that it has acknowledged last, but after a restart it does not know which those are.

**Fix.** None yet. A word would have to count the letters that one device has acknowledged and that are still there, which is a new field.

**Test.** `TestADeviceWithManyStreamsIsToldOfAllThatItHasMissed`, which is expected to fail.

**Cost.** None.

**Tries that failed.** CF6's fix is as far as one question goes. Several were ruled out, and not built. Different quorums answer them, so to add up what is agreed in each would let liars and one member that is ahead count a letter twice, and to add up each member's own words may leave too few who have answered all.

**Known issue.** Once one of several devices has read over 256 streams, its total of missed mail can be too low, and can shrink, until the other devices have read as much. A sender's next letter still tells of what was missed in its stream, and no mail is lost by this.
