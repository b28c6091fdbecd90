# BI8. A backup that was put back after another copy had run sent a post again, if its key had been deleted meanwhile

State: fixed. It was left by BI4. [GA1](GA1.md) is what remains.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A key was posted while the gateway was cut off, and the state was backed up and lost. A fresh gateway was given the key, delivered it, and deleted it. Then the backup was put back, and the message arrived twice.

**Cause.** The log had never seen that post, so it passed for a new use of a deleted key.

**Fix.** Posts and deletions have stamps, which are the time, but never before a stamp that the gateway has seen. A post that is older than its key's deletion is not sent. It is `unknown`, since its caller may have meant another message, and a further POST sends anew.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestApplications/a_gateway_that_is_restored_late_repeats_nothing` and `TestALatePostOfADeletedKeyIsNotSentAndLosesNoLaterOne` demand the outcome.

**Cost.** Clocks now matter to a copy that takes a post before it has read of the key's deletion. If its clock is so far behind that the post seems the older, it answers 202 and then 410, and sends nothing until the key is posted again.
