# GB5. A gateway stops while its section's mailboxes are set smaller than its keys

State: fixed.

**Found by.** A tester who was attacking the fix of [GA15](GA15.md), on real processes, twice in two.

**How it showed.** A gateway kept 3,000 keys, and the nodes restarted with `mailbox` lowered to 1 MiB. One DELETE passed, and the next hung. They worked again once the setting was raised.

**Cause.** A deletion is a letter, and an old letter can go only once its keys are written anew. A mailbox that is over its limit without the reserve takes neither.

**Tries that failed.** Three were dropped on paper, and none was built. To acknowledge a letter before its other keys are written anew forgets them, if the gateway is killed in between and its disk is lost.
A second sender would have room, by the rule of shares, but that is a new format. To answer 429 meanwhile would free nothing, and deletions would still wait.

**Fix.** [The log's new format](../gateway-keys.md) has the second sender. A refusal makes the log full at once, so new keys get 429, and a deletion no longer waits for room.

**Test.** `TestRoom/AMailboxThatHasShrunk`, in `internal/gateway`.

**Cost.** If the keys take far more than the new limit, cleaning can use up the second sender's share before it frees any room. The answer then stays 429 until the setting is raised, or the gateway is given a new log. No key is forgotten.
