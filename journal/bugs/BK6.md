# BK6. Mail that a root lacks never comes back if its sender has signed a rival of a later message

State: fixed. [BK7](BK7.md) was what was left.

**Found by.** Someone who was attacking other fixes.

**How it showed.** As in [BK2](BK2.md), but the sender had signed a rival of the holder's last message, so its section had dropped both. The earlier mail, which had receipts, never came back.

**Cause.** Only the holder's last position could be certified again, and a forked outbox signs for nothing beyond what is certain.

**Fix.** The source then certifies what is certain, and the recipient's section takes that part.

**Test.** The cases with a fork of `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, in `internal/protocol/core`.

**Cost.** Whoever knows the name of a forked stream can learn how far it came.
