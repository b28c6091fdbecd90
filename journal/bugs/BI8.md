# BI8. A backup that is put back after another copy has run sends a post again, if its key was deleted meanwhile

State: open. It is what is left of BI4.

**How it showed.** A key was posted while the gateway was cut off, and the state was backed up and lost. A fresh gateway was given the key, delivered it, and deleted it. Then the backup was put back, and the message arrived twice.

**Cause.** The log has never seen that post, so it passes for a new use of a deleted key.

**Fix.** None is possible without trusting clocks. A post that was saved offline after the deletion must be sent, and leaves the same disk and the same log as one from before it. To go by the clocks would lose a message whenever one was behind.

**Test.** `TestApplications/a_gateway_that_is_restored_late_repeats_nothing`, in `internal/livetest`, which is expected to fail.

**Known issue.** If a gateway first goes on from an older backup or from none, and is then put back to a newer one, a post that had not yet left in that one is sent although its key has been delivered and deleted meanwhile. Keys that are not deleted are safe.
