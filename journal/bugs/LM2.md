# LM2. A pass that a node's disk has forgotten works once more

State: open. It was left by [K18](K18.md).

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** A node served a reading, and came back from a disk that lacked its pass, as after a crash within the sync or a restore. Whoever had seen the pass could then use it once, within its five minutes.

**Cause.** Only the disk says that a pass has been used.

**Fix.** [None is worth its cost](../impossible.md#every-witness-has-forgotten). Such a watcher has seen the same encrypted mail on its way, and could have used the pass before its holder. A pass acknowledges nothing.

**Not yet tried,** though it may cure the usual case. A challenge from the node.

**Test.** `TestAPassThatADiskHasForgottenWorksOnceMoreAndOnlyUntilItExpires`, in `internal/protocol/core`.
