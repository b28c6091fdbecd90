# LO68. One large file keeps a restored section from fetching its lost mail, from other senders too

State: fixed.

**Found by.** An independent test of the fix of [KN7](KN7.md), on real processes, in 3 of 3 runs. It is a hole in that fix, before which no such mail was fetched.

**How it showed.** A file of 32 MiB and another sender's letter got their receipts, and fitted in the 64 MiB that their source retains. The recipient's section was then restored whole, to before both.
Neither was back after 400 s. With a file of 8 MiB, all was back within 7 s.

**Cause.** The log was read oldest first, into one buffer of 16 MiB, and a source certifies again only a stream's last 256 messages, which is 8 MiB of parts.
So a stream with over about 24 MiB to fetch got no certificate and held the whole buffer. Each log was also read only once, so a hole in it, or a source without a quorum for five minutes, lost mail too.

**Fix.** [The log is read latest first](../restored-sections.md). A stream's first message there is its end, which its source can certify. Each earlier one is then known by its hash, and goes straight to the disk.
The shared buffer is gone. A stream that gets no certificate in 80 s is left out of that pass, and a pass that shows any lost mail is followed by another, at a member drawn anew.

**Test.** `TestALongStreamIsRefilledAndHoldsUpNoOther` has the file, logs with holes, and certificates that come late or never. `TestOpenBugs/LO68` runs on real processes.

**Cost.** Each restored member reads a log at least twice if it held lost mail, and up to eleven times if some of that can never come back. What it has of such mail stays on its disk for two hours. The message path is unchanged.
