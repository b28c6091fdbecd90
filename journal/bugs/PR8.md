# PR8. Under attack and after outages, some receipts come later than 30 s, and three did not come before the run ended

State: open. Also K38 and K40.

**How it showed.** `make audit` failed twice on three cores, where it asks for four, with 14 and 28 of 5,354 messages late. In one run three accepted messages had no receipt after 33 s, though the cores were nearly idle for the last 20. Their recipients did have them.
`harsh-attack.json` fails about every other time on 8 cores, and has left mail without receipts when it gave up.

**Cause.** The late ones came with the cores full. The cause of the three is not known, and that run kept no logs. One candidate is that an offer goes to one member of the destination, picked by the clock, so against a hostile third the 30 s are [a likelihood and not a bound](../../docs/peer-protocol.md). The same workload passes in the simulator.

**Fix.** None was tried for this. Offers, turns and acceptance have changed since, for other bugs.

**Test.** `make audit`, and `make workloads ONLY=harsh-attack`, which names this bug when mail is only late. Both need cores of their own, and fail only now and then.

**Cost.** None.

**Known issue.** With hostile members, and just after an outage, a receipt can now and then take more than 30 s, even on machines with CPU to spare. The cause is not known, and no fix has been tried.
