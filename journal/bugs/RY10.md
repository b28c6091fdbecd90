# RY10. `mailbox --discard-except alice` destroys alice's retried jobs

State: fixed.

**Found by.** An independent test of the fixes to the work queue.

**How it showed.** After `dead --retry-all` and that discard, the job was neither in the mailbox nor on the dead list.

**Cause.** A retried job is a letter from the identity to itself, and a discard chooses by the stream's sender.

**Fix.** `--discard-except` spares the identity's own mail, which only `--discard` with its name drops. The gateway discards only named senders, and the libraries ask their caller about each sender.

**Test.** `TestTheOwnersMailIsDiscardedOnlyByName`.

**Cost.** A retried job outlasts a discard or a block of its first sender.
