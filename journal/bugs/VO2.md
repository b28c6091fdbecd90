# VO2. A member that has forgotten its seal serves under a key that it knows to be decided

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** As in VO1, but the link does not get out. The two have been shown that a quorum has decided, and serve under the old key all the same. With the four hostile members and four that never heard of the handover, ten of 13 said that the mailbox was empty, while mail had a receipt under the new key.

**Cause.** Catching up gave a member back the mail that it had forgotten, but not its seal. The proof of a decision only made it catch up again later.

**Fix.** A member that cannot rule out a successor signs no mail and serves no reader under that key (`activate` in `membership/term.go`), and its status is `sealed`. It still helps to make the link. Only a proof of the decision can bring that about (BJ2), so the key takes no more mail anyway.

**Test.** `TestAMemberThatMayHaveSealedDoesNotServeUnderADecidedKey`.

**Cost.** None but for readers, who find one more member sealed until the link comes.

**Attacked.** With the same 24 runs as [VO1](VO1.md), in about half of whose steps the one member that had decided was cut off too. It held.
