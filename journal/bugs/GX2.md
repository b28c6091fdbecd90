# GX2. After over 256 stateless clients have sent during an outage, their identity can never write to that recipient again

State: fixed.

**Found by.** An independent test of the message path.

**How it showed.** 320 clients gave up while their section had no quorum. After the healing, nothing from that identity to that recipient was accepted.

**Cause.** Each left a guess in an outbox. With over 256 pending outboxes of a pair, a member gave no word on ranks, though it would have named none of those. Nor were the guesses ever cleared, since that too looked at only 256.

**Fix.** A member withholds its word only if it would name too many outboxes. The ledger counts each pair's certified outboxes, so guesses are cleared however many they are.

**Test.** `TestAbandonedGuessesKeepNoMemberFromItsWord` and `TestAbandonedGuessesAreClearedHoweverManyTheyAre`.

**Cost.** A word looks at up to 4,096 more outboxes, which its asker pays for, and which count against its batch. Beyond that, the pair waits until the recipient has read enough for the guesses to be cleared.
