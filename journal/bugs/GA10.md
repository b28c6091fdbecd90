# GA10. A restored gateway answered a GET with the receipt of a use that had been deleted

State: fixed. It was left by K11.

**Found by.** The developer who was fixing BI8, in a random history on real processes (seed 71).

**How it showed.** A key was pending in a backup. It was delivered, deleted and posted anew, and that post was lost with the disk. After the restore a GET gave 200, for the earlier message, and a DELETE then gave 404.

**Cause.** Only a call that began after a record had its outcome looked whether the log had deleted it. One that waited for the outcome did not.

**Fix.** Both look, so the caller gets 404, and posts again.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestApplications/a_restored_gateway_repeats_no_deleted_key` demand the outcome.

**Cost.** None.
