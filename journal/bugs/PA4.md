# PA4. Stuffing for a dark section locks out accepted mail for a healthy one

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A member had its fellows use up their allowances at each other, had a message accepted by them, and kept the certificate. After 600 s the message had not arrived.

**Cause.** The holders had to have the message certified again, and the other voters had no room to take it from them.

**Fix.** A message is accepted only once a quorum has the certificate on disk, as [PA3](PA3.md) describes. The holders then need no round. After a handover every member holds it, so the round needs no room.

**Test.** `TestAcceptedMailIsNotLockedOutByStuffingForADarkSection`.

**Cost.** That of PA3.

**Attacked.** After a handover, a member that had stuffed the others' accounts gave each a further message just before its turn. The accepted message still arrived, but in those runs it is not certain that every account was used up.
