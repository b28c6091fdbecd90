# WA79. Mail that is saved just after a restore can be given up

State: open.

**Found by.** `make everyday ONLY=restore-all`, in two of four runs after the fix of [WA76](WA76.md).

**How it showed.** Three messages were saved 1.1 to 1.5 s after all four hosts were restored, and 0.1 to 0.5 s before their client first reported the rollback. They ended as "may have arrived", and were never read.

**Cause.** A running client learns of a rollback only when members refuse a message for a gap. It cannot move a message that a node has seen, since it does not know that the restore came first.

**What was tried.** WA76 keeps back what is saved once the client knows. Nothing was built for the rest. The rank check could also ask whether the outbox reaches the stream's last receipt. That changes the question before every message, in the nodes and both clients, and its words must [stay alike](../rank-checks.md) while receipts spread.

**Test.** `TestMailSavedAfterARollbackArrives` is expected to fail. `TestRollback/AnIdleSender` checks today's answer, and must change with a fix.
