# HG102. If every anchor turns on TLS, clients cannot reach the network

State: open.

**Found by.** An independent test of the operator's tools, on real processes. It showed in every run, and not in the control.

**How it showed.** If all four nodes of a running network, which are its anchors, get `tls-cert` and `tls-key`, `send` exits with 6 unless it is given `--node https://…`. `status` and `doctor` pass. Nothing is lost.

**Cause, by reading.** The port stops serving HTTP, while the network file and the clients' state still say `http://`. Serving both is left to try.

**Fix.** None has been tried.

**Test.** None yet: see [KN16](KN16.md).
