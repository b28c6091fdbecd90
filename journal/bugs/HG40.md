# HG40. A node that is restored from `node.key` at a new address loses its seat and its ticket

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** In a network of several sections, a member's key was started on another address within a second. It was evicted, and was to wait four hours for a ticket.

**Cause.** Only a fellow's probe led such a node back, and probes go to the old endpoint. `Issuer.Reached` looked for its ticket only under its present address.

**Fix.** An anchor tells an applicant which section's roster has it. Once more anchors say so than a ticket can do without, a node that has no place visits that section, checks its key, and takes its seat.
An anchor also finds a kept ticket by its node, at any address. That index is made from the accounts, so no stored format changes.

**Tries that failed.** Having the node await the named key from where it stood. The key never became provable there, and so the node visits the section first.

**Test.** `TestANodeGetsItsSeatBackAtANewAddress`, `TestANodeGetsItsTicketBackAtANewAddress`, `TestAnAnchorGivesATicketBackAtAnotherAddress` and `TestOpenBugs/HG40`.

**Cost.** A field in `Dialled`. An anchor reads its accounts once after a start, holds an entry of 48 bytes for each ticket, and looks through the rosters for each application.

**What remains.** On an open network nobody applies, so such a node joins anew at once, and its old seat is evicted.
