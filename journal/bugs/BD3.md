# BD3. One member keeps the certificate of accepted mail from being renewed

State: fixed. It was left over from HA10.

**Found by.** Someone who was attacking other fixes.

**How it showed.** After a handover a member gave the others a certificate for only the first message of an accepted run. Minutes later the section lost its quorum, and none of the run arrived.

**Cause.** Any certificate under the present key did for a turn, so nobody had the whole run certified again, and the stored certificate stopped counting.

**Fix.** A certificate will do only if it reaches the certified mark, or as far as an offer goes.

**Test.** `TestACertificateForLessDoesNotKeepAcceptedMailFromANewOne`.

**Cost.** None.

**Attacked.** The random runs of [BD1](BD1.md) renewed certificates across a handover, with nobody hostile. The liar's part was only read: a certificate that falls short is dropped when it is next used.
