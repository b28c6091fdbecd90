# CP1. Clients that waited were a load that kept full machines full

State: fixed. It was a part of [RC1](RC1.md), and of [CO4](CO4.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** With 14,844 messages waiting on 240 processes, their clients made about 4,500 calls a second, most of them pings and requests for proofs, and 25 messages a second were delivered. In the simulator 950 messages did not drain on 0.15 of a core.

**Cause.** All that a client did while it waited had a fixed pace, so some number of clients filled any machine. A client could not tell a full section from an outage, in which that pace is needed. And a proof that was slow was asked of every member and anchor in turn.

**Fix.** A node whose machine is full answers a ping with how long to leave it alone: 10 ms for each open or refused call, times the seconds for which it has been full, up to 5 minutes. That takes it no turn. Both clients then do not ping it for so long. Once more than a third have asked, they call further members and refresh no more often, and the Go client likewise asks after receipts and audits.
Messages that are not certified still reach more than a third at the usual pace, so liars gain nothing. One of those who asked is pinged in each ninth of the rest, so its end is soon noticed.

The same clients now make about 1,200 calls a second, and the simulated backlog drains on 0.15 of a core.

**Test.** `internal/protocol/clientcore/rest_test.go`, `TestABusySectionTellsEachCallOnce`, and "a full section is left alone" in TypeScript.

**Cost.** A ping's answer has a new field, and a Go client makes one or two more pings in 45 s. While a section's machines are full, a client can take up to the rest to notice a member that has lost power or keeps mail back, and about a ninth of it after they have recovered.
Some load keeps a fixed pace: a quiet connection's ping every 30 s, and a TypeScript reader's visit to another member as often.

**Tries that failed.** Without those further pings, the last few messages of a run came 50 s after the cores had gone idle.

**Attacked.** A third could stretch the end of a rest from a ninth of it to the whole: see [BM1](BM1.md) and [BM4](BM4.md).
