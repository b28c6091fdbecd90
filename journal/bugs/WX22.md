# WX22. A key was sent twice after a restore of its log, though the gateway had restarted with it

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** The section was restored, and the gateway restarted with its whole journal. After a later loss of state, a repeated post delivered the message again.

**Cause.** A start looked only at keys that the log had. This is a case of [LO74](LO74.md).

**Fix.** Each start writes back the receipts and deletions that the journal has and the log lacks. The journal notes from which record on its present log has been in use, and keeps that log's deletions apart, so a new `--key-log` stays empty.

**Test.** `TestAStartWritesBackTheKeysOfItsOwnLogAlone`.

**Cost.** A start reads all delivered records once, in the background. With a shared or a later log, a deletion is noted twice. The journal's format is the same.
