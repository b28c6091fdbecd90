# DK3. Another section's ballots keep a member that has strayed from being evicted

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A member is gone from its section, but its ballots or proposals under another section's key still reach its fellows, as they do those that have a seat there too. Two minutes later it had its seat.

**Cause.** Only a `Hello` was checked for whose business it was. Any ballot or proposal counted as a sign of life.

**Fix.** They count only under a key that overlaps the node's own.

**Test.** `TestAnotherSectionsBusinessKeepsNoMemberFromEviction`.

**Cost.** None.

**Attacked.** With another section's `Hello`, `Compare` and `Prepare`, the member was evicted in 45 s. With bare votes, or ballots and proposals under an ancestor's key, and no answer to any probe, it took 28 minutes. No honest member does that, and a hostile one can do as well by answering.
