# LO8. A gateway started without `client.db`, and gave up messages that had a 202

State: fixed.

**Found by.** An independent test of disk faults, on real processes.

**How it showed.** The file was removed after a kill. The gateway was ready and logged nothing, and its pending keys got 410.

**Cause.** It looked for the client's directory, and not for the file, which was then made anew.

**Fix.** The client's records are in the journal's file ([LO6](LO6.md)), so that loss costs nothing. A state of an earlier format is refused without the file.

**Test.** `TestAStateOfFormat4`, in `internal/gateway`.

**Cost.** None.
