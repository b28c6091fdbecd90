# HG86. Mail accepted before the upgrade can wait while its source has no quorum

State: open. A cost of [HO1](HO1.md)'s fix.

**Found by.** An independent test of the upgrade, on real processes, in 2 of 2 runs.

**How it showed.** A section of four founders accepted a letter under 626e01b6. After the upgrade only two of them were started. The letter had not arrived after 120 s, though its destination was healthy. It arrived when the other two returned.

**Cause.** Its stored certificate is a plain sum with a founder in it, which [no destination takes any more](../founders-sums.md). To sign again takes a quorum.

**Fix.** None has been built. One hostile founder can make such a sum alone, and it looks just like a true one. So a destination that took it would take that founder's forgeries.
Proofs of possession would tell them apart, but the absent signers can give none. A neighbour's certificate would rest on the same sum. Nobody else has tried to beat this argument.
The changelog has operators let such mail arrive before they upgrade.

**Test.** `TestMailAcceptedOnAFoundersSumLeavesWithoutAQuorum`, in `internal/protocol/core`, is expected to fail.

**Cost.** None.
