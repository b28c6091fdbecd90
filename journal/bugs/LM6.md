# LM6. If both ends' sections have lost a stream, its reader gets only a general warning

State: open.

**Found by.** [An independent test](../last-checks.md#the-independent-tests) on real processes.

**How it showed.** After a `state-lost` rescue, one of four streams with missing mail was marked `lost`. For the rest the reader had only the warning that ends its drains.

**Cause.** By reading, since that run's record is gone. `lost` counts the numbers that are missing before a later message of the same stream. There is no such message if the sender writes no more, or goes on in a new stream, as it does when its own section has lost the mail too.

**Fix.** [None is possible](../impossible.md#every-witness-has-forgotten) once no node remembers the mail, unless its sender does and writes again. The sender is told which messages may be lost. For a day after a rescue, no drain of that section is complete.

**Not yet tried,** though it may cure the usual case. A sender that learns of a rollback could send a signed notice of its lost receipts at once.

**Test.** `TestRescue/AllDisksAreOlderThanTheKey` in the simulator demands that warning, and `TestRollback` in `client` the sender's report.
