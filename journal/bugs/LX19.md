# LX19. One `send` under a wrong clock erased all records and their receipts

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** With the clock 40 days ahead, `send` failed, but had erased the records of a second before. The TypeScript client had the same mistake.

**Cause.** The retention was applied as the client opened, by the local clock alone.

**Fix.** Records age by the time of this client's latest receipt, whose key was live then, plus what the monotonic clock has counted since. Before its first receipt a client erases none by age, unless its user has just shortened the retention.

**Cost.** Old records stay on disk until the next delivery, and Go lists them until then.

**Test.** `TestRecords/OutlastAWrongClock`, and "keeps to its size and its time" in TypeScript's `records.test.ts`.
