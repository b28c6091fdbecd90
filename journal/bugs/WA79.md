# WA79. Mail that is saved just after a restore can be given up

State: fixed.

**Found by.** `make everyday ONLY=restore-all`, in two of four runs after the fix of [WA76](WA76.md).

**How it showed.** Three messages were saved 1.1 to 1.5 s after all four hosts were restored, and 0.1 to 0.5 s before their client first reported the rollback. They ended as "may have arrived", and were never read.

**Cause.** A running client learns of a rollback only when members refuse a message for a gap. It cannot move a message that a node has seen, since it does not know that the restore came first.

**Fix.** A quorum checks each message's rank before any node sees the message. That question now also asks whether the outbox reaches the stream's last receipt, so it adds no round. If it does not, the message moves to a new stream. The heads may differ among members without spoiling their [agreement on the rank](../rank-checks.md).

**Test.** `TestMailSavedAfterARollbackArrives` and `TestRollback/AnIdleSender` in `client`, and `rollback.test.ts`. Each demands the receipt, and the letter in the mailbox. After four real nodes were restored, TypeScript delivered none of 600 messages before (three runs), and all 600 after (five runs).

**Cost.** A message that was checked before the restore, and shown after it, still ends as "may have arrived". That is true, since its client cannot tell which came first. By reading, a hostile member can hide the rollback from the check, with the same result.
