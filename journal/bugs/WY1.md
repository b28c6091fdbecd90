# WY1. A wait returned a later reply in place of the first

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** A partner answered each of 100 requests twice. The gateway gave the second reply for 31 keys, and saved it, though the first was still in the mailbox. TypeScript did the same.

**Cause.** An answer counted as the first if the cache of 8 MiB had none for its key.

**Fix.** Each reading knows which keys it has passed, and keeps or hands over only its own first answer. A salvaged letter, which has no receipt, ends no wait. See [the decision](../waits-for-answers.md).

**Test.** `TestALaterReplyIsNotTakenForTheFirst`, `TestOnlyTheFirstAnswerIsKeptOrHandedOver`, and TypeScript's `answers.test.ts`.

**Cost.** A hash, and about 30 bytes, for each answer that a reading passes. A wrong reply that a gateway has already saved stays.
