# WA55. One later file turns a restored sender's letter into "may have arrived"

State: open.

**Found by.** An independent test of restored senders, on real processes, in 2 of 2 runs.

**How it showed.** A directory was copied while a letter waited. That letter and one file of 9 MB were delivered. The restored copy got no receipt. Nothing was lost or repeated.

**Cause.** Members keep a stream's last 256 hashes. Each part of a file takes one, so 8.2 MB use them all. It is [SR1](SR1.md)'s bound, which the limits had stated in messages.

**Fix.** None is kept. To keep the hashes of 256 files would take 17 MB for each stream.
One was built in both clients: a file that follows other letters begins a new stream, unless it ends by number 32. Parts then take at most 31 of a letter's 256 hashes. It costs a stream for each large file, and a wait for the earlier receipts.
Against simulated members, which keep 1,024 hashes, a restored Go client got its receipt after over 1,024 parts, in files of 20, 512 or 1,025, with and without restarts. The script below and the simulator were not run on it. That is what is left to do.

**Test.** `TestOpenBugs/WA55` is expected to fail. `make open-bugs ONLY=WA55` runs [its script](../../internal/livetest/openbugs/scripts/wa55.py).
