# HG40. A node that is restored from `node.key` at a new address loses its seat and its ticket

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** In a network of several sections, a member's key was started on another address within a second. It was evicted, and was to wait four hours for a ticket.

**Cause.** This is from reading the code. Only a fellow's probe leads such a node back, and probes go to the old endpoint. `Issuer.Reached` looks for its ticket only under its present address.

**Fix.** None has been tried. One idea: have an anchor tell an applicant which section lists it, and index tickets by node.

**Test.** `TestOpenBugs/HG40` is expected to fail. `make open-bugs ONLY=HG40` runs [its script](../../internal/livetest/openbugs/scripts/hg40.py).
