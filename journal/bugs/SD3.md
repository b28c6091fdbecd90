# SD3. Three drawn seeds missed a deadline or repeated a link, and were not traced

State: open.

**Found by.** The simulator, on builds shortly before f5a9cfc6 that had its ranks for each flight.

**How it showed.** Plain seed 3871 left a section sealed 31 s after the last outage. Plain seed 2552 never came to rest. Turmoil seed 30 broke the fifth promise between nodes, as [K43](K43.md) does.

**Cause.** Not found. The two plain seeds pass on later builds, where they draw other runs.

**Fix.** None has been tried.

**Test.** `make campaign` can meet it, rarely.

**Known issue.** In rare simulated runs a section stays sealed for over 30 s after an outage. No mail was seen to be lost.
