# WA55. One later file turns a restored sender's letter into "may have arrived"

State: fixed.

**Found by.** An independent test of restored senders, on real processes, in 2 of 2 runs.

**How it showed.** A directory was copied while a letter waited. That letter and one file of 9 MB were delivered. The restored copy got no receipt. Nothing was lost or repeated.

**Cause.** Members keep a stream's last 256 hashes. Each part of a file takes one, so 8.2 MB use them all. It is [SR1](SR1.md)'s bound, which the limits had stated in messages.

**Fix.** In both clients, a file that follows other letters begins a new stream, unless it ends by number 32. Parts then take at most 31 of a letter's 256 hashes, and 225 later letters always fit.
To keep the hashes of 256 files would take 17 MB for each stream.
A first draft took the bound from `mail.Window` in Go, and its test passed against simulated members that kept 1,024 hashes. Those now keep 256, as real ones do. In TypeScript it overlooked a stream that was being resumed.

**Test.** `TestLaterFilesLeaveARestoredLetterItsReceipt`, in `client`, and the first three tests on a network in `clients/typescript/test/files.test.ts`. `make open-bugs ONLY=WA55` runs [its script](../../internal/livetest/openbugs/scripts/wa55.py).

**Cost.** A stream for each file of over 0.5 MB, and fewer for smaller ones. Such a file's first part waits for the receipts of earlier letters, and for a quorum's rank.
