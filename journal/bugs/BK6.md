# BK6. Mail that a root lacks stays with its holder if the source cannot certify its last message again

State: open. The rest of [BK2](BK2.md).

**How it showed.** As in BK2, but the sender had signed a rival of the last message, so its section had dropped both. The earlier mail, which had receipts, never came back, and its evicted holder never joined again.

**Cause.** Only the holder's last position is asked for.

**Fix.** Not yet tried.

**Test.** The case "it is evicted, and the sender has forked" of `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** If a section has lost mail through old disks and its certificate has expired, a member that still holds it cannot hand it back if the sender has signed a rival of its last message.
