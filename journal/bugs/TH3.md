# TH3. A work queue drops an unfinished job once it has finished a later one from another of the sender's devices

State: fixed.

**Found by.** [A review of TH1's fix](../changed-tests.md#the-fix-of-th1), by reading. It was then shown on real processes, with `work` and a webhook.

**How it showed.** A firm sends jobs from two devices with keys of their own, or from one such and the identity's key. The first device's job is out, waits or is stuck. A worker finishes a later job from the second, in another group. Both then leave the mailbox, and the first is lost if the queue stops before it has ended. A queue that runs on drops a failing job within 10 s, as discarded. Any queue of the Go client had it, and so `work` and the gateway. TypeScript's had not. It was in no release.

**Cause.** An acknowledgement covers all that was yielded before from the same identity. The queue acknowledged the ended prefix of each key that signs. Its simulated senders have no keys of their own.

**Fix.** The queue keeps one prefix for each identity.

**Test.** `TestAJobIsNotAcknowledgedBeforeAnotherDevicesEarlierOne`, and `aJobOutlastsAnotherDevicesLaterOne` in `TestLive`.

**Cost.** A job that waits keeps the later jobs of all its sender's devices in the mailbox.
