# HA10. Accepted mail never leaves a section that has lost its quorum

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** With nine of 25 gone, an accepted message stayed for good if its coordinator had died first, or if the survivors restarted.

**Cause.** Only the coordinator had the certificate, or others in their memory. Members that had restarted could not catch up, and so took no turns.

**Fix.** A quorum has the certificate on disk before a client hears "accepted", as [PA3](PA3.md) describes, and replaces it after each handover. Every listed member offers such mail in its turn, whether or not it has caught up
and whether or not rounds can be won. An outbox that is too large for an offer goes by the relays. That lasts for as long as the certificate's key counts: see [PT2](PT2.md).

**Test.** `TestAcceptedMailLeavesASectionThatHasLostAMinority` and `TestSurvivorsCarryAcceptedMailWithoutAQuorum`.

**Cost.** That of PA3.

**Attacked.** Survivors that do not restart did not carry the mail ([BD1](BD1.md)), and one member could keep its certificate from being renewed ([BD3](BD3.md)).
