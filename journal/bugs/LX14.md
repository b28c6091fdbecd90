# LX14. Discarding the mail of a sender that is still sending can drop newer letters' unlocks

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** Letters from after the discard were delivered, and stayed locked.

**Cause.** Letters and unlocks were each dropped up to the head on their own page, and the later page covered more.

**Fix.** A discard notes the heads of the sender's unlocks, drops its letters by a listing that begins after that, and only then drops those unlocks whose heads have not moved. Devices acknowledge the rest.

**Cost.** A discard that meets unlocks lists the mailbox three times.

**Test.** `TestSeedsOfUnlocks`.
