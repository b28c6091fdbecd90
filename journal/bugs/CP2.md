# CP2. A reader that waited for its marks read from every member, and each ran a round for it

State: fixed. It was a part of [CO4](CO4.md) and of [RC1](RC1.md).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** In `stale-storm.json` on three cores, rounds for readers took over half of all votes, and about 20 messages a second were delivered.

**Cause.** A Go reader asks a quorum what it has acknowledged of a new stream. If that took over 2 s it began a drain, which called more members each second. They could not help, and each had its section confirm the same letters. That made the next reader's answer later.

**Fix.** While it waits for that answer a reader stays with its member for 16 s, and a drain calls no further members for 15 s, or for as long as the section asks for rest. The same workload then delivered about 75 a second.

**Test.** `TestAReaderThatWaitsForItsMarksReadsFromNoFurtherMembers`, in `client`.

**Cost.** A hostile member with an accomplice that keeps opening streams can put off a reader's audit by 16 s, where it was 2.
