# RC4. A Go client that has waited long is slow to notice a power loss

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A client had waited one to two minutes when all the members that it had called lost power, and the next eight that it called were liars. It took 34 to 51 s to reach a ninth. Before [RC3](RC3.md) was fixed it took 29 to 39.

**Cause.** Such a client pings the members in turn, and that rota had gaps. Once it had noticed, it also took members that it had long hung up on for alive, and so called the next ones singly and not in pairs.

**Fix.** One member is pinged every 3 s, the one that has waited longest. Only open calls count. A stream that stops believing that it must wait goes on at the pace of a new one.

**Test.** `TestAClientThatHasWaitedLongStillNoticesAPowerLoss` demands 36 s, as of a client that has only begun to wait.

**Cost.** None. But members whose machines are full can now ask not to be pinged for minutes: see [CP1](CP1.md).
