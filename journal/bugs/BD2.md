# BD2. Two members with an expired key stop every handover, by a record that nobody has checked

State: fixed. The fixes of TR2 and PA3 caused it.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One member reported a receipt under an expired key. Another reported a certified mark with no certificate, or a forked outbox's head with no messages. Every honest leader then proposed a state that no voter could copy.

**Cause.** A leader checks only those records of a report that add to its own. But where a receipt is in doubt it joins all the reports' records again, and so took the mark or the head from one that it had passed over.

**Fix.** A mark beyond the leader's own always needs its certificate. That join takes a head only if its messages are on the disk.

**Test.** `TestARecordThatWasNotCheckedStopsNoHandover`.

**Cost.** None while no receipt is in doubt.

**Attacked.** Only read, and no attack was run. The two checks were followed through `Adds` and `holdingAgain`, and no other unchecked field was found.
