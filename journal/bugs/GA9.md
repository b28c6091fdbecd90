# GA9. A restored gateway answered 422 for a key that had been deleted and used again

State: fixed. It was left by [BI8](BI8.md).

**Found by.** The developer who was fixing BI8, in one of 53 random histories on real processes (seed 56).

**How it showed.** A backup had a post that the log never saw. The key was deleted, and used again with other content. After the backup was put back, a POST of that content gave 200, and a GET 422.

**Cause.** The entry of a key's new use replaced that of its deletion, and its stamp. So the old post seemed to be a rival of the new one.

**Fix.** An entry keeps the stamp of its key's last deletion, and a post from before that contests nothing.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestApplications/a_restored_gateway_repeats_no_deleted_key` demand the outcome.

**Cost.** Up to nine bytes for each key in the log. If the deletion had left the log before the key was used again, a GET still gives 422, and a POST the truth.
