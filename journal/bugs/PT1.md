# PT1. Accepted mail of over 768 KiB on one stream waits for a handover that is put off, at either end

State: fixed.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** While a member put a handover off by saying that it was behind, a large outbox was not taken over if its coordinator had failed. And a run of that size for such a section had not arrived after 30 s, though nobody had failed. Either could last an hour.

**Cause.** The throttle before a handover lets in 768 KiB at a time. A takeover was weighed as the whole outbox, and an offer was of just over that much, so neither ever fitted.

**Fix.** A member carries accepted mail with the certificate on its disk, which needs no round. A destination that is throttled says so of a large parcel, and the source then offers it pieces of 128 KiB.

**Test.** `TestALargeOutboxIsTakenOverWhileALiarPutsAHandoverOff`, `TestALargeOutboxForItsOwnSectionIsTakenOverWhileALiarPutsAHandoverOff` and `TestALargeRunReachesASectionWhoseHandoverIsPutOff`.

**Cost.** Two rounds for each piece. A node on a large parcel's way can set off one round in vain, by saying the same.

**Attacked.** An accepted run of 1.9 MiB was left to the other members while a liar put the destination's handover off. It arrived in 6 s. With half of the source lost too, no piece can be certified, and it arrived only with the handover, after 52 s. The 30 s are not promised during such an outage.
