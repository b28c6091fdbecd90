# LO6. A gateway restored from a backup of its running state gave up messages that had a 202

State: fixed.

**Found by.** An independent test that backed up a running gateway, on real processes.

**How it showed.** The journal was copied first, and the client's state after some more receipts. After the restore, 81 of 150 messages never arrived, and their keys got 410.

**Cause.** The two files were paired by the order of their queues, which holds only if both are from one moment. Each record was offered with another's message, so the log called its key taken. With the client's file the older, claimed messages were signed anew, with the same end.

**Fix.** The client keeps its records in the journal's file: see [the decision](../gateway-state.md). While an earlier state is migrated, records whose messages a newer client has forgotten take their outcomes from the log.
Reading the pairing showed one more fault. After a kill, an outcome that came again from an earlier stream ended the next key. Such messages are now known by their salts.

**Test.** `TestApplications/a_gateway_is_backed_up_while_it_runs`, `TestEachKeyKeepsItsMessageInAnyBackup`, `TestAStateOfFormat4` and `TestAJournalOfFormat9`.

**Cost.** The journal has format 5, and the Go client has `Config.DB`. The two no longer commit side by side. A backup of format 4 whose `client.db` is the older file still lacks the messages that were signed in between.
