# WA64. `doctor` calls a running founder with TLS absent

State: open.

**Found by.** An independent test of the operator's tools, on real processes. It showed in every run, and not in the control.

**How it showed.** `doctor` says that no node answers beside a running founder with TLS, skips three checks, and exits with 0.

**Cause, by reading.** `ownAPI` dials 127.0.0.1, which the certificate does not name. Taking the host from the network file is left to try.

**Fix.** None has been tried.

**Test.** None yet: see [KN16](KN16.md).
