# HG92. On a slow line, a wait for a reply stops the gateway's mail

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 2 of 2 runs.

**How it showed.** At 256 kbit/s a gateway took leases and polled for a reply of 1.5 MB. After seven minutes neither had it, each POST got 202, and `/readyz` gave 503.

**Cause.** The wait is a second reading. Each of the two got under 128 kbit/s, as in [HG91](HG91.md).

**Fix.** That of HG91. See [slow lines](../slow-lines.md#copies-of-one-page).

**Test.** `TestReadingsShareASlowLine/follow2`, in `client`.

**Cost.** As for HG91. Each of the two readings still fetches the mail for itself.
