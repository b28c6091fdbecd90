# PA3. Accepted mail is lost when its stream forks, as it does when a sender is restored from a backup

State: fixed. Also K1, OR5, and the second point of PR4.

**Found by.** The review of 273faac.

**How it showed.** A message was accepted while its destination was cut off. Its sender then signed a rival, and the coordinator restarted. The message never arrived.

**Cause.** One round made a message accepted, and its certificate was only in the coordinator's memory. Nobody signs for a forked outbox again, since with a third silent either branch may be the certified one.

**Fix.** The first certificate now promises nothing, and the API calls it `certified`. A client says "accepted" only on a receipt, or on a second attestation whose claim is `kept`.
For that a quorum checks and stores the first certificate, so no coordinator can bring it about alone. The second round runs only if a client has had no receipt for a timeout.
It leaves a mark in the outbox's record, which a closing state must cover. A branch that misses the mark is dead, and a forked outbox is held and signed for up to it.
[The peer protocol](../../docs/peer-protocol.md#accepting-without-a-receipt) has the rules.

**Test.** `TestAcceptedMailArrivesThoughItsSenderIsRestoredFromABackup`, `TestAcceptedMailOutlivesAForkAndACrash`, `TestAcceptedMailOutlivesAForkAndHandovers`, `TestNobodySaysThatItKeepsACertificateThatItLacks`,
`TestACertifiedMarkIsCopiedOnlyWithItsCertificate`, `TestACertificateThatNoQuorumKeepsIsNoAcceptance` and its like in TypeScript, and the random attacker `TestWellSignedSchemesLeaveNothingStuck`.

**Cost.** "Accepted" comes later: with the receipt, or else after a second and one more round, or later on loaded machines. Mail whose receipt is on time costs no more than before.
`Send` has a new response, an outbox's claim a new meaning for one flag, and its record, `Propose` and `Fetch` a new field.

**Attacked.** Together with a receipt that is in doubt, an unproved mark stopped handovers: see [BD2](BD2.md). A member that hands out a certificate for each message in turn did not slow a run, since the rest follows each receipt at once.
