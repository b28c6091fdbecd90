# CO4. A network in which most nodes and clients are stale can collapse while they catch up

State: open.

**How it showed.** With 1,150 nodes on 24 cores, over half of them and of 92,000 clients 640 links behind, and forks under old keys on offer, 5,776 of 37,608 messages had arrived after 150 s. Memory then ran out.

**Cause.** It is not known. The clients' four cores were full too, so [CO3](CO3.md) may have had a part, as may [CO1](CO1.md) and [RC1](RC1.md). The run has not been repeated since the first two were fixed, and would now meet [RC5](RC5.md) too.

**Fix.** None was tried.

**Test.** `make collapse ONLY=stale` runs `stale-storm.json` and `stale-sections.json` on three cores, with a burst at the start. It needs cores of its own, and has not yet been run, so it is not known whether it shows the bug at that size.

**Cost.** None.

**Known issue.** When most nodes and clients are hundreds of keys behind at once, and the machines have little CPU to spare, catching up can crowd out the mail for minutes or longer. No fix has been tried.
