# K13. A node that is resumed again and again from one snapshot of its memory can give its key away

State: fixed. So is BJ4, which was left of it.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** By reading, and then in a test: from three copies' shares for one nonce, a coordinator works out the key.

**Cause.** A joint signature takes two steps, and the nonce of the first waits in memory for the second. No process can tell that it has been copied.

**Fix.** A share no longer shows anything by itself (`quorum/mask.go`). Each two signers have a secret in common, by Diffie and Hellman on their keys. They hash it with the session into a mask, which one adds and the other takes away.
A member gives a share only to a plan that names a quorum, so other honest members are in it. The signature is the same as before.

Why that is enough: let X be copied, even so that all its nonces are known, and let H be an honest signer of the same session that is not. Their mask is new in each session, and known to them alone. So the two shares are a random number, and their sum less that number.
The sum is a share for the key x_X + x_H under a nonce that is used once, which is what the scheme is safe for anyway. If H does not sign that very session, X's share is only a random number. The points of the masks follow from public values, and so add nothing. This argument is ours, and has had no outside review.

What is left counts as hostility: copies can sign against each other, and the masks fail if all the honest members of a quorum are copied, which is over a third.

**Test.** `TestCopiesOfAProcessDoNotGiveItsKeyAway` does the attack, which succeeds without the masks or without the rule on plans. `TestASignerThatLiesOfItsMasksTakesOneOtherWithIt`.

**Cost.** About 15 µs on a signer's 65. A masked share cannot be checked, so after a spoilt signature the coordinator asks for the points of its masks in the next round (BJ7), at about 550 bytes and eight signatures' work for each vote.
One that lies about them has an honest member passed over with it, so five such can force lists.

**Tries that failed.** On paper only. Shorter lives for nonces, or wiping them when a clock jumps: a resumed machine's clocks need not jump. A short-lived key for shares: whoever learns it signs as the node while it lasts, and every roster would grow.

**Attacked.** The argument takes H's key to stay secret for ever, which the assumptions do not grant, so the masks now have pads too (BJ4, fixed). A spoiler could dodge the audits (BJ7, fixed).
Otherwise no attack was found, on paper: a mask hashes the signers, the commitment and the statement, so a choice of signers or a sum over sessions cancels none. It is not new if a coordinator repeats a session with other nonces, but that shows only their difference.
A share is still good for one session alone, and a liar has no more than one honest member passed over with it, for a minute and with no effect on its seat.
