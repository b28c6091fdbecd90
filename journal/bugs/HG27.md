# HG27. A `Retry-After` pause was served twice

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** After a pause of 50 s, one plain failure stopped the calls for 50 s more.

**Cause.** A single worker rests for as long as the last failure took, which included the pause.

**Fix.** That rest is at most the longest backoff, 30 s.

**Test.** `TestARetryAfterIsServedOnce`, in `internal/gateway`.

**Cost.** None.
