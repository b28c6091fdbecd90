# RC4. A Go client that has waited long is slow to notice a power loss

State: open.

**How it showed.** A client had waited one to two minutes when all the members that it had called lost power, and the next eight that it called were liars. It took 34 to 51 s to reach a ninth. Before [RC3](RC3.md) was fixed it took 29 to 39.

**Cause.** Such a client pings the members in turn, and not all every 3 s. Then each pair of liars holds it for 7 s.

**Fix.** None was tried. Pings at the full pace can stop a whole section, which is worse.

**Test.** `TestAClientThatHasWaitedLongStillNoticesAPowerLoss` demands a minute, and is expected to fail at 36 s.

**Cost.** None.

**Known issue.** If a section loses power briefly while a sender has already waited over 30 s, and a third of its members are hostile, the message can take about 50 s more. No fix has been tried.
