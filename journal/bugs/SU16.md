# SU16. A first message that reaches no member is blamed on "earlier mail"

State: fixed.

**Found by.** A trial of the product as a new user.

**How it showed.** A client could reach one node, and no member at its listed URL. Its first message ever failed with "too few members agree that the earlier mail to this recipient is delivered". A client of the wrong version got the same words.

**Cause.** Work that waits for a quorum read named what it waited for. The errors of that read's calls were dropped.

**Fix.** A quorum read tells its caller why its latest call has failed or is silent, and forgets that at the next answer. That cause comes first, for sends and for readers' tasks. `send` suggests `--via` to a user who has named a node.

**Test.** `TestAMessageThatCannotAskForItsRankSaysWhy`.

**Cost.** None.
