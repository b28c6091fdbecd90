# WA40. A block or discard beside a running `recv` fails that machine's next drain

State: fixed.

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** `recv` was behind when `mailbox --block` ran on its machine. The next drain exited with 1, for 20 messages that "went without coming here". 626e01b6 exits with 0, so ccbd9406 brought this.

**Cause.** `mailbox` opened each reader's state, and counted its missed mail before and after the discard. It could not do so for a reader that was running, or had yet to run.

**Fix.** One rule replaces that: a drain fails for its missed mail, less the part that lies in this machine's discards. `mailbox` notes the spans that it has dropped, and touches no reader. A client keeps the spans that its cursors have skipped, so `MissedOf` is exact at any later time.
To note only how many messages went would be simpler. But a running reader may still print those, and the surplus would then hide a real loss.

**Test.** `TestOpenBugs/WA40`, `TestAReaderKnowsHowMuchOfADiscardItHasMissed`, and `one drain fails` in `TestLive`.

**Cost.** A discard asks a quorum once for each 256 streams, and leaves a note of some 300 bytes for each. A client keeps a record for each gap, which earlier builds ignore. A drain that has missed mail waits for a `mailbox` that is running.

**What is left.** A span begins at the lowest number that any member lists. So a hostile member can have earlier mail of the discarded sender's excused too. The drain still warns of that mail.
