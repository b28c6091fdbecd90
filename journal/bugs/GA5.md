# GA5. A discard or a reset that had succeeded was undone if the section crashed just afterwards

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, four times in four.

**How it showed.** A gateway answered 204 for a discard, or for undoing a block. All nodes were killed, and came back with their disks. The mail was back, or the sender was blocked again.

**Cause.** Both clients counted a quorum's answers to `Acknowledge`, which do not wait for the disk. A reader keeps its acknowledgements until they are flushed, but nobody kept these. A listing could leave mail out on the same unsynced grounds.

**Fix.** A member gives a listing only once all that it has written is on disk. Both clients list again after they have acknowledged, and count a member only if the mail has gone.

**Test.** `TestAListingIsGivenOnlyAfterASync`, in `internal/protocol/core`, `TestADurableReplyWaitsForASync`, in `internal/daemon/node`, `TestADiscardOutlastsACrashAfterItsAcknowledgements`, in `client`, and the TypeScript test of that name.

**Cost.** Each page of a listing may wait for a sync, and a discard lists twice.

**Tries that failed.** Two were ruled out. To make `Acknowledge` wait would slow every reader. And neither that nor a flush covers a repeated discard, which finds nothing left to acknowledge. A test that killed four real nodes was too slow to show the bug.

**Attacked.** A tester attacked it on real processes, and it held.
