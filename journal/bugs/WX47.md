# WX47. A TypeScript device counts locked letters as handed out, so `missed` hides their discard

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Three locked letters were discarded, and `missed()` gave 0.

**Cause.** The order noted each letter as had before the device held it back.

**Fix.** A letter is had once it is yielded. One that leaves the mailbox while it is held counts as skipped, and its sender's next letter reports it.

**Test.** TypeScript's `keyed.test.ts`.
