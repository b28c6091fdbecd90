# CF4. An identity that had blocked itself could make no further rule

State: fixed.

**Found by.** A tester of the clients, on real processes, four times in four.

**How it showed.** After `mailbox me --block me`, every `--block` and `--allow` waited out its time and said that the empty mailbox was full. Only `--reset me` ended that.

**Cause.** A rule is a message to oneself, and a block refused all of a sender's messages.

**Fix.** A block refuses no rule. The sender's section keeps what it has heard of the room for an identity's rules apart from that for its mail, or one answer would stand for both.

**Test.** `TestAnIdentityThatHasBlockedItselfCanStillMakeRules`.

**Cost.** An identity whose own mailbox is full can get a first window of rules past it, as well as one of mail.

**Tries that failed.** To exempt rules only at the recipient's section left them refused for 2 s after each refused message.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
