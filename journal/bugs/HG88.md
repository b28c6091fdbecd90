# HG88. A file that takes over 30 s to reach a webhook is never delivered

State: fixed.

**Found by.** An independent test of the gateway, on real processes, in 2 of 2 runs.

**How it showed.** With the webhook behind 10 Mbit/s, every call with a file of 32 MB timed out, and its sender's later mail waited for good. Nothing was lost.

**Cause.** The call's 30 s included the upload.

**Fix.** The timeout starts again whenever the connection takes more of the body. What the kernel has buffered at the end must still leave within the 30 s.

**Test.** `TestOnlyAWebhookThatMakesNoProgressTimesOut`.

**Cost.** A webhook that reads slowly keeps its worker for as long as it reads.
