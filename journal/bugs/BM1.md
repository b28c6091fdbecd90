# BM1. A third that goes on asking for rest holds new messages and readers for minutes after an overload

State: fixed. It came with [CP1](CP1.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** All 25 members had asked for rest, and then only eight liars did. A new message, which a liar certified and then sat on, reached an honest member after 281 s in Go, and after 140 s in TypeScript with a shorter rest. A new Go reader took 354 s.

**Cause.** One honest member's old word and the liars' made more than a third. The rechecks go by age, one in each ninth of the rest, and each liar used one up.

**Fix.** Before a client holds back a certified message or a reading, it pings again those whose words are older than that. What is left is [BM4](BM4.md).

**Test.** `internal/protocol/clientcore/stale_rest_test.go`, in which they now take 11 and 18 s, and "a rest that has ended leaves no new message with liars" in TypeScript.

**Cost.** In a full section, one more ping to each member that has asked for rest, for each message or reading that is held back, and at most one in 10 s. It was run in the simulator, and not measured on real processes.
