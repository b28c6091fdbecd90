# LO26. A former member could not hand back over 1 MiB of mail

State: fixed.

**Found by.** An independent test of restores, on nine real nodes that were not on loopback.

**How it showed.** All members but one were restored from backups, and evicted that one. It returned with 30 letters of 60 kB that had receipts. They never came back, and it never joined again. Twelve letters came back in 4 s.

**Cause.** A node that is no longer listed is a stranger, whose frames of over 1 MiB are dropped unread. An answer to a `Fetch` was filled until it had passed 1 MiB. The tests' nodes were all local, and so no strangers.

**Fix.** An answer is filled to 768 KiB. A stranger is not charged for an answer whose mail is taken.

**Test.** `TestAStrangerHandsInManyMegabytes`, in `internal/protocol/core`.

**Cost.** A large copy takes a third more round trips.
