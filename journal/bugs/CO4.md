# CO4. A network in which every section is stale can collapse while it catches up

State: open. Where only nodes and clients are stale, it is fixed by [RC5](RC5.md), [CP1](CP1.md) and [CP2](CP2.md).

**How it showed.** With 1,150 nodes on 24 cores, over half of them and of 92,000 clients 640 links behind, and forks under old keys on offer, 5,776 of 37,608 messages had arrived after 150 s. Memory then ran out.
With 400 nodes on three cores and a burst at the start, `stale-storm.json` delivered 1,685 of 11,083. It now delivers all. But `stale-sections.json`, in which all 15 sections are 400 links behind as a whole, had delivered 1,172 of 11,025 after seven minutes, at 3 a second. On seven cores it delivers all in 130 s.

**Cause.** In the first workload it was the clients' questions, pings and audits, and not the catching up. In the second, every member must walk the chain of each distant section before its mail can be stored. The walks had only about a tenth of the three cores.
Meanwhile about 1,800 messages become overdue, and are offered, taken over and kept again and again, and sections begin handovers that do not end. That goes on after the clients have fallen quiet, so it is the loop of [RC1](RC1.md).

**Fix.** None yet for that.

**Test.** `make collapse ONLY=stale-sections`, which needs cores of its own. `ONLY=stale-storm` must drain.

**Cost.** None.

**Tries that failed.** Having a full node route only four clients' questions about other sections at once delivered no more. It would also have let a few hosts shut new clients out. Having clients ask nobody else for a proof that is only slow was kept, and did not cure it either.

**Known issue.** When all sections are hundreds of keys behind each other at once, and the machines have little CPU to spare, mail can all but stop, and has not been seen to recover. Fixes were tried, and cured only the case in which single nodes and clients are behind.
