# WA55. One later file turns a restored sender's letter into "may have arrived"

State: open.

**Found by.** An independent test of restored senders, on real processes, in 2 of 2 runs.

**How it showed.** A directory was copied while a letter waited. That letter and one file of 9 MB were delivered. The restored copy got no receipt. Nothing was lost or repeated.

**Cause.** Members keep a stream's last 256 hashes. Each part of a file takes one, so 8.2 MB use them all. It is [SR1](SR1.md)'s bound, which the limits had stated in messages.

**Fix.** None has been built. To keep the hashes of 256 files would take 17 MB for each stream. What is left to try is a stream of its own for each file, at the cost of a stream and a wait for the earlier receipts.

**Test.** `TestOpenBugs/WA55` is expected to fail. `make open-bugs ONLY=WA55` runs [its script](../../internal/livetest/openbugs/scripts/wa55.py).
