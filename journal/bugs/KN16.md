# KN16. Six open bugs have no expected failure that CI runs

State: open.

**Found by.** A review of the tests of the 42 bugs that were open at 626e01b6.

**How it showed.** Thirteen of them only named a long run, so CI would not notice if one got worse, or went away.

**Cause.** The test of the list excused any bug whose test was a target of `make`.

**Fix.** In part. That test now excuses only the bugs in the table below. AC1 has a test of a few nodes, DN1's no longer needs `-long`, and LA3, AU1, CA2 and CO4 are shown on simulated cores.

| Bug | Why it has none |
|---|---|
| [CA1](CA1.md) | `busy-partition.json` passes in the simulator. The real run needs seven cores of its own. |
| [HT1](HT1.md) | Not tried. It has 8,000 simulated nodes, and when the hostile member leads differs from build to build. |
| [HG99](HG99.md) | Not tried. It has shown only on real processes. |
| [KN17](KN17.md) | Not tried. Each planted bug needs a build of its own. |
| [US1](US1.md) | Not tried. It has shown in one seed, which a later change draws anew. |
| [EV2](EV2.md) | Not tried. Its cause is unknown, and it showed only on an overloaded machine. |

**Test.** `TestTheKnownIssuesAreJustTheTestsThatAreExpectedToFail` has an expected failure while that table has a row.
