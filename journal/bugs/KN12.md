# KN12. Deleted random keys fill a gateway's key log for good

State: open.

**Found by.** A review of the cost that [GA1](GA1.md) admits.

**How it showed.** A log of 1 MiB refused new keys after about 17,500 random ones, all of which had been deleted. The default log takes about four million.

**Cause.** A deleted key is remembered for ever, so that no copy sends it again. Only keys that count up are stored as ranges.

**Fix.** None has been tried. `--key-log` begins an empty log, and gives up the protection of the older keys across copies.

**Test.** `TestDeletedRandomKeysNeverFillTheLog`, in `internal/gateway`, is expected to fail.
