# AD3. A restore of a section lets a removed device back in, until a Go client that has seen the removal starts

State: open.

**Found by.** The documents admitted it, and an independent test of devices showed it on real processes.

**How it showed.** After a restore of all members, a removed device read later mail and sent, with exit code 0.

**Cause.** The list of keys is mail, and the backups lacked it.

**Fix.** Each Go client keeps the latest list that it has seen, as the owner has signed it. Whenever it fetches the lists and finds that one lost, it sends it again before it goes on. Readers fetch them as they start, and `devices` always does. A further list never brings a device back, so this is safe whatever the section holds.

**What is left.** Until such a client runs, nothing in the section knows of the removal. So run `lanternet devices` with the identity's key after a restore. TypeScript devices keep no list. Senders see only a lock, which removes nobody.

**Test.** `TestARestoreUndoesNoRemoval`, which expects the device to be back at first.
