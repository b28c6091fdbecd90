# HG11. Accepted mail stays in an expired section that renewed its key while it was cut off

State: gone, with the neighbours' certificates ([KN5](KN5.md)).

**Found by.** An independent test of order and streams, on real processes, in 3 of 3 runs.

**How it showed.** The source accepted a message and renewed its key during a cut, and then lost power. Two of four members returned after that key had expired. The message had not arrived 100 s later. A rescue freed it.

**Cause.** The stored certificate is replaced by one under the new key, of which no neighbour has heard. `Atlas.Stranded` takes only keys that the neighbour knows.

**Fix.** A neighbour already polls the survivors, and holds their links as candidates. `Atlas.Stranded` now takes a certificate under an expired key to which those lead from the last that it has accepted. It accepts no key by that.

**Test.** Two cases of `TestStrandedMailIsDeliveredAndRead`, and `TestOpenBugs/HG11` on real processes. They now demand the mail after a revival or a rescue.

**Cost.** None. Only a quorum of the last key can make such links, and it could sign the certificate itself.
