# WA76. A sender that knew of a rollback showed new mail in a lost stream, and then gave it up

State: fixed. Mail that leaves before the client knows is [WA79](WA79.md).

**Found by.** `make everyday ONLY=restore-all-then-restart`.

**How it showed.** A message ended as "may have arrived", though it was saved after the restore, and after its client had found another stream rolled back.

**Cause.** After such a find, a stream asked whether it was whole only if it had no doubtful message and no open call. Otherwise it went on, and took new messages along. TypeScript did the same whenever it called a further member.

**Fix.** Both clients keep back every message that can still move, until a receipt or a quorum shows that its stream is whole. The doubtful messages are still offered, which mends an outbox that alone has forgotten. The question is asked meanwhile, so a whole stream does not wait for a destination that is down.

TypeScript still shows some: see [WA80](WA80.md).

**Test.** `TestRollback/ABusySenderThatHasSeenItInAnotherStream`, and "once a stream is found rolled back, another shows no message that can still move" in TypeScript. `TestRollback/AWholeStreamGoesOnWhileItAwaitsAReceipt` guards against holding too much.

**Cost.** After a rollback, a busy stream's new mail waits for one question. A courier remembers a quorum's answer that it is short, so as not to ask in a loop.
