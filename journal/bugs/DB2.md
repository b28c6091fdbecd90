# DB2. Forged hearsay takes the place of mail with a receipt that a root lacks

State: fixed.

**Found by.** The developer who was attacking the fixes of [EX3](EX3.md) and [OD2](OD2.md).

**How it showed.** As in [OD2](OD2.md), one member held mail that the root lacked. A forger had put a longer rival in that root, as hearsay. The holder dropped its mail for the rival or, if it had been evicted, was told that its section had it. Then the source disowned the rival, and nobody had either.

**Cause.** Mail was set aside or offered only if it went beyond the other inbox's head, even if that was hearsay.

**Fix.** It is compared with what the other inbox has witnessed. A section does not take an offer of which its hearsay is a rival until the source has disowned that.

**Test.** `TestHearsayTakesThePlaceOfNoMailThatAMemberHasWitnessed`, in `internal/protocol/core`.

**Cost.** None. By reading, if the source no longer knows the hashes of the rival's numbers, the true mail stays with its holder, and [PL1](PL1.md) follows.
