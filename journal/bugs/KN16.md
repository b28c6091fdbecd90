# KN16. Some open bugs have no expected failure that CI runs

State: open.

**Found by.** A review of the tests of the 42 bugs that were open at 626e01b6.

**How it showed.** Thirteen of them only named a long run, so CI would not notice if one got worse, or went away.

**Cause.** The test of the list excused any bug whose test was a target of `make`.

**Fix.** In part. That test now excuses only the bugs in the table below. AC1 has a test of a few nodes, DN1's no longer needs `-long`, and LA3, AU1, CA2 and CO4 are shown on simulated cores. So is CA1, and HT1, HG99 and US1 have scripts.

| Bug | Why it has none |
|---|---|
| [LS3](LS3.md) | It has shown in one seed of a thousand, by about a second. A script with up to eight clients and a silent third took 18 s. |
| [LY5](LY5.md) | Not written yet. It has shown once. |
| [RT9](RT9.md) | Not written yet. |
| [SY5](SY5.md) | Not written yet. |
| [WY6](WY6.md) | Not written yet. |
| [WY7](WY7.md) | Not written yet. |
| [LM5](LM5.md) | Its test demands only the total. None has been written for one sender. |
| [LM6](LM6.md) | Its test demands only the general warning. |
| [LM8](LM8.md) | Neither of its tests builds the case. |
| [AD11](AD11.md) | Not written yet. |
| [GX22](GX22.md) | Not written yet. It has shown on real processes. |
| [GX23](GX23.md) | Not written yet. It has shown with a reader of 252d2197. |
| [OV1](OV1.md) | It needs 300 real nodes on five quiet cores. The simulator has not been tried. |
| [OV2](OV2.md) | Its stores take 36 GB. A smaller form has not been tried. |
| [OV3](OV3.md) | It has shown only on hundreds of machines. |
| [EV2](EV2.md) | Not tried. Its cause is unknown, and it showed only on an overloaded machine. |

**Test.** `TestTheKnownIssuesAreJustTheTestsThatAreExpectedToFail` has an expected failure while that table has a row.
