# LO68. One large file keeps a restored section from fetching its lost mail, from other senders too

State: open.

**Found by.** An independent test of the fix of [KN7](KN7.md), on real processes, in 3 of 3 runs. It is a hole in that fix, before which no such mail was fetched.

**How it showed.** A file of 32 MiB and another sender's letter got their receipts, and fitted in the 64 MiB that their source retains. The recipient's section was then restored whole, to before both.
Neither was back after 400 s. With a file of 8 MiB, all was back within 7 s.

**Cause.** This is from reading the code. `inbox.Refill` takes no more pages once 16 MiB await a certificate, and a source certifies again only a stream's last 256 messages, which is 8 MiB of parts.
So a stream with over about 24 MiB to fetch gets no certificate and holds the whole buffer, and later pages of every source are dropped. After five minutes the source is asked from the start, and the same stream fills the buffer again.

**Fix.** None has been tried. A share of the buffer for each stream would save the other senders' mail. The long stream needs its uncertified messages kept on disk, or certificates for earlier positions.

**Test.** `TestOpenBugs/LO68` is expected to fail. `make open-bugs ONLY=LO68` runs [its script](../../internal/livetest/openbugs/scripts/lo68.py).
