# HG102. If every anchor turns on TLS, clients cannot reach the network

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes. It showed in every run, and not in the control.

**How it showed.** If all four nodes of a running network, which are its anchors, get `tls-cert` and `tls-key`, `send` exits with 6 unless it is given `--node https://…`. `status` and `doctor` pass. Nothing is lost.

**Cause.** The port stopped serving HTTP, while the network file and the clients' state still said `http://`.
For the same reason `network stamps` and `network revise` reached no anchor, and `status`, `rescue` and `checkpoint` exited with 6 on the node's own machine.

**Fix.** The port serves both, by a connection's first byte. TLS never admitted or refused a caller, so plain HTTP opens nothing new, and a client with an `https://` URL is as safe as before.

The new test then showed a second fault. The operators' commands had one `http.Transport`, which pools HTTP/2 by host and port.
After a call to `http://H:P`, a call to `https://H:P` took the plain connection, and no certificate was checked. So `doctor` passed one that nobody trusts.
Each scheme now has its own pool. The Go client's pool goes by the whole URL, and was sound.

**Test.** `TestScripts/tls` runs the clients' and operators' commands across the change. `TestAPIWithAndWithoutTLS` has both schemes, both versions of HTTP, and the pools. The script of the find passes on four hosts.

**Cost.** A node with a certificate no longer refuses plain HTTP. To insist on TLS, put a proxy in front.

**What is left.** An anchor that the network file lists as `https://` must keep its certificate until a revision says otherwise.
