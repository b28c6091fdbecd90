# OD2. Mail that a root lacks is lost if its holders cannot hand it back in time

State: open. It is what is left of OD1.

**How it showed.** As in OD1, but the holders stay cut off until their key has expired. They then join again, and drop the mail.

**Cause.** Nobody can believe a certificate under an expired key, so the section cannot take the mail. Nor is it offered to a section that is two splits away, or by a member that kept its seat through the handover, if the new key does not admit its evidence.

**Test.** `TestAnEvictedMemberKeepsMailThatOnlyItHolds`, with a cut of seven hours.

**Known issue.** After the coincidence of DX1, mail with a receipt is lost if its last holders stay cut off for some six hours. The section cannot safely take it back by then; keeping it for a salvage was not yet tried.
