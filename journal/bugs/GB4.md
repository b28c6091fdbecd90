# GB4. Nodes took a mailbox size in which a gateway could not keep its reserve

State: fixed.

**Found by.** A tester who was attacking the fix of [GA15](GA15.md), on real processes, three times in three.

**How it showed.** With `--mailbox 256KiB`, one gateway stopped answering after some 300 posts, and gave no 429. With 512 KiB it gave 429, and went on deleting.

**Cause.** A gateway takes any mailbox to hold 512 KiB, and nothing made that true.

**Fix.** A node refuses a lower setting, and says why.

**Test.** `settings.txtar`, in `cmd/lanternet`.

**Cost.** A node that had a lower setting does not start until that is raised.

**Tries that failed.** None.
