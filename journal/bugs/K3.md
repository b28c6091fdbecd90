# K3. A section that loses over a third of its members for good never signs again by itself

State: reopened as [KN11](KN11.md). It is in [the limits](../../docs/limits.md#running-a-node-or-a-network).

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** Twelve of 25 members crashed for good. The other 13 went on serving the mail that they had, but gave no more receipts.

**Cause.** A quorum is over two thirds of the roster, and only a quorum can change the roster.

**Fix.** The survivors cannot safely go on by themselves. Thirteen survivors may share only five members with a quorum of 17. If those five lie, and the other twelve are only cut off, both sides go on, with two successors for one key and two messages for one number. So someone outside must certify that the twelve are dead. [A rescue](../rescue.md) does that for all sections at once, after their keys have expired.
What a section had recorded can be read meanwhile. If no member survives, mail that was accepted for it waits in its senders' sections for ever.

**Challenged** by someone who had not written that argument. It stands. The case also lies outside the assumptions: progress has always needed over two thirds up. No answer is wrong meanwhile, since nothing gets a receipt and every drain ends as incomplete. These were tried on paper.

| Idea | Why it fails |
|---|---|
| Treat the key as a lease, and go on once it has expired | The twelve and five liars may have renewed it. This is safe only if no partition outlasts a key. Today a longer one costs time, and it would then cost a fork. |
| The anchors or a neighbour vote on every link | That does prevent the fork, so the argument about keys alone proves too much. But receipts need no link. Nine that are lost and eight liars may have signed one that no honest survivor has seen, and a drain would be complete without it. |
| Go on, and never again call a drain complete | The section could still give a rival of that message a receipt, and its readers could not order a sender's streams. |
| A neighbour stores and signs every receipt | It adds a round between sections to each message, and is only a larger section with a larger third. |
| A quorum of 13 | Two of those share one member, who may be hostile. |

**Test.** `TestASectionThatHasLostTwelveOfTwentyFiveWaitsForAnOrder`. `TestSurvivorsServeTheirMail` shows that its mail stays readable.
