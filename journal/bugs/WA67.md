# WA67. `send` and `verify` gave one message two numbers

State: fixed.

**Found by.** An independent test of the commands, as a lead: for a file, `send` said message 15, and `verify` of its receipt said 14.

**How it showed.** On four real nodes the two agreed for files and for texts, until a `send --lines` was killed. Then they said 93 and 1 for a text, and 122 and 30 for a file. The hashes agreed.

**Cause.** `send` counts through all the streams that its directory has had to a recipient. A receipt has the number within one stream, and a crash begins a new stream. Both were called "message N".
A first fix also had `verify` add a sequel's base. That was a wrong guess, and is undone: a sender's receipt names the original stream.

**Fix.** `verify` says that its number is the stream's. If `send`'s count is another, it gives both. Its JSON has `number_in_stream`.
The two cannot be made one. The count is signed by nobody, so no receipt can have it. And `send` names a saved message by its count before its stream is settled, as `--resume` then does.

**Test.** `TestSendGivesTheReceiptsNumberIfThatIsAnother`.

**Cost.** None.
