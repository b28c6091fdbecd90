# K3. A section that loses over a third of its members for good never signs again by itself

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Twelve of 25 members crashed for good. The other 13 went on serving the mail that they had, but gave no more receipts.

**Cause.** A quorum is over two thirds of the roster, and only a quorum can change the roster.

**Fix.** No automatic fix is possible. Thirteen survivors may share only five members with a quorum of 17. If those five lie, and the other twelve are only cut off, both sides go on, with two successors for one key and two messages for one number. So someone outside must certify that the twelve are dead. Their operators can, in effect, by starting nodes with the same keys. A link that a majority and the anchors sign together would need no keys, but would change every verifier, and was not tried.

**Test.** `TestASectionGoesOnThatHasLostTwelveOfTwentyFive`, in the simulator, is expected to fail. `TestSurvivorsServeTheirMail` shows that its mail stays readable.

**Cost.** None.

**Cure by order.** [A rescue](../rescue.md) ends it for all sections at once. The bug stays open because that takes people.

**Known issue.** If over a third of a section's members are lost for good, its mail waits until its key has expired and the anchors' operators have run `lanternet rescue`. What it had recorded can be read meanwhile. If no member survives, mail that was accepted for it waits for ever.
