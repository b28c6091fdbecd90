# KN12. Deleted random keys fill a gateway's key log for good

State: open.

**Found by.** A review of the cost that [GA1](GA1.md) admits.

**How it showed.** A log of 1 MiB refused new keys after about 17,500 random ones, all of which had been deleted. The default log takes about four million.

**Cause.** A deleted key is remembered for ever, so that no copy sends it again. Only keys that count up are stored as ranges.

**Fix.** None is possible in bounded room. A gateway with no state must tell each deleted key from each new one by the log alone. For n random keys of 122 bits that takes about 122 − log₂ n bits each, so every log fills.
Forgetting old keys would send a late repeat twice. A filter of fixed size would refuse new keys ever more often. Further mailboxes would only move the bound to the section's disks, and take the room of everyone else's mail.
`--key-log` begins an empty log, and gives up the protection of the older keys across copies.

**Test.** `TestDeletedRandomKeysNeverFillTheLog`, in `internal/gateway`, is expected to fail.
