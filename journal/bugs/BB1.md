# BB1. Members with old disks listed a mailbox as empty

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Nine members came back with old disks, eight that lacked a letter restarted, and the other holders were cut off. All 17 signed an empty listing, which ends `Mailbox`, `Discard` and `Reset`, although the letter had a receipt.

**Cause.** A member that only witnesses never tells a reader that it has caught up, but it answered `List`.

**Fix.** Only a member that signs for its section lists.

**Test.** `TestOldDisksDoNotListAMailboxAsEmpty`.

**Cost.** A listing or a discard waits for a handover to end, and then for up to a second.

**Attacked.** Only read, and no attack was run. `List` asks whether the member signs for its section before it looks at the disk.
