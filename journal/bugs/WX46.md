# WX46. When a section forgets old streams, their unlocks count as missed mail

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** A device that had read everything was told of one missed message for each unlock.

**Cause.** The tally of forgotten inboxes had all of them, while the live count leaves out unlocks and rules.

**Fix.** The tally leaves those out too. One that is too high already stays so.

**Test.** `TestForgottenUnlocksAreNoMissedMail`.
