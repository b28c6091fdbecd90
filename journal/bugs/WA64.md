# WA64. `doctor` calls a running founder with TLS absent

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes. It showed in every run, and not in the control.

**How it showed.** `doctor` says that no node answers beside a running founder with TLS, skips three checks, and exits with 0.

**Cause.** `doctor` dialled `https://127.0.0.1`, which the certificate does not name, and dropped the error. With an `api-url` it dialled only that, so a bad certificate or a router would have done the same. It also took whichever node answered for the directory's.

**Fix.** The port [serves plain HTTP too](HG102.md). `doctor` asks the listener, and then the `api-url`, until a node with the directory's key answers. If none does, it says why for each.

**Test.** `TestScripts/tls`. The script of the find passes on four hosts.

**Cost.** None.
