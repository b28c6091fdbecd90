# HO4. An old-key fork is not reported if the client is far behind, or the false branch is long

State: fixed.

**Found by.** An independent test of forks, on real processes.

**How it showed.** Former members showed a stale client a false branch from its expired key. The client then took the real key, and said nothing, if it was 140 keys behind or the branch had 1,100 links.

**Cause.** A client that is far behind takes a base, and so never sees the real link from its old key. A long branch pushed its own first link out of the candidates. Nothing compared the candidates with a key that became a head later.

**Fix.** In Go and in TypeScript:

- Eviction spares the first candidate from each accepted key.
- A client whose base has skipped candidates fetches the real links, until they part from those. So it has evidence even of a branch of one link.
- A new head is compared with the candidates that are held, and one that cannot be on its line is reported as a rival. That covers nodes, and a member that withholds the links.

**Test.** `TestAForkIsReportedHoweverStaleTheClientAndLongTheBranch`, `TestABranchThatCameBeforeAnInheritedKeyIsReported` and `forks.test.ts`.

**Cost.** A client that held candidates when it took a base may walk the chain after all, for at most 16 s.
