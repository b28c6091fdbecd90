# LX10. With the register, a restored section that started before its neighbour never learnt of the restore

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** The outage outlasted the key, and the section started 4 s before its neighbour. A complete drain lacked a letter that had a receipt.

**Cause.** The register revived the key at once. A new key ended the check of a restart, so the keepers were not asked again, and new counters replaced the evidence.

**Fix.** A new key lets a member vote, but the check goes on until the keepers are heard. Until then the member leaves no new counter with them, and completes no drain. See [the decision](../known-restores.md).

**Test.** `TestNoHistoryHidesARestore`, of which a third of the histories keep the register.

**Cost.** If most of a section restarts while no neighbour answers, its drains are incomplete until one does, an operator gives the word, or two hours have passed.
