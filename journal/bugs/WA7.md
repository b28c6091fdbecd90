# WA7. With short key lifetimes, mail was reordered after a forgotten stream

State: fixed.

**Found by.** An independent test of order, on real processes.

**How it showed.** With `--lifetime 4m` and little room, 1 2 3 was read as 1 3 2.

**Cause.** A message that asks for its rank may be ranked up to an hour below its clock. A section forgets a stream, and its rank, after 48 epochs, which is less than an hour if keys live under 7.5 minutes.

**Fix.** The leeway is 12 epochs, and at most an hour, in both clients.

**Test.** `TestAMessageIsRankedAboveAnyStreamThatMayBeForgotten` and `flush.test.ts`.

**Cost.** None if keys live 30 minutes or more.
