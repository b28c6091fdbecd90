# BF3. A hostile coordinator gets a receipt from members that have not caught up

State: open.

**How it showed.** Three of seven restart while two are cut off, and wait for those. A coordinator marks an ordinary round as a reader's. The three sign, and the sender has its receipt.

**Cause.** Members that wait still confirm mail to readers, and that signature is the same as one toward a receipt. They do hold the mail. But one whose old disk has not been found out may have sealed the key, and then the mail is in no closing state.

**Test.** `TestACoordinatorGetsNoReceiptFromMembersThatAreUnsureOfTheirDisks`. It shows the receipt, and no loss.

**Known issue.** One hostile member can have members that are still catching up sign for a receipt. That can do harm only if they came back from snapshots that nobody can tell from their own disks, as in DX1. The cure is a signature of its own for readers' rounds, in the nodes and both clients, and was not yet tried.
