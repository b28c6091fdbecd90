# GB5. A gateway stops while its section's mailboxes are set smaller than its keys

State: open.

**Found by.** A tester who was attacking the fix of [GA15](GA15.md), on real processes, twice in two.

**How it showed.** A gateway kept 3,000 keys, and the nodes restarted with `mailbox` lowered to 1 MiB. One DELETE passed, and the next hung. They worked again once the setting was raised.

**Cause.** A deletion is a letter, and an old letter can go only once its keys are written anew. A mailbox that is over its limit without the reserve takes neither.

**Tries that failed.** Three were dropped on paper, and none was built. To acknowledge a letter before its other keys are written anew forgets them, if the gateway is killed in between and its disk is lost.
A second sender would have room, by the rule of shares, but that is a new format. To answer 429 meanwhile would free nothing, and deletions would still wait.

**Test.** `TestKeysCanBeDeletedFromAMailboxThatHasShrunk`, in `internal/gateway`, which is expected to fail. It also shows that all keys are there once the limit is raised.

**Known issue.** If a section's operators lower `mailbox` to about what a gateway's keys already take, or less, that gateway can neither send nor delete, and its calls wait where they should get 429, until the setting is raised again. No key is forgotten.
