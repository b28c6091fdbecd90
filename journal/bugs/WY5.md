# WY5. One absent node of a neighbour can hide a majority's restore from drains

State: open.

**Found by.** An independent test of restores and the register, on real processes.

**How it showed.** There are two sections of four. One member is down while the other three sign a receipt. Those three are restored from snapshots that are 35 s old. All four start while the keeper of a restored member is off for 15 s. The neighbour has a quorum throughout. `recv --drain` then exits with 0 and no warning, without the letter, also 25 s after that keeper is back. If it stays up, the restore is reported.

**Cause.** From reading the code: each member has one keeper in a neighbour. `KeyCheck.keepersHeard` (`internal/protocol/recovery/keycheck.go`) gives up on it after one `Timeout`. The member then counts as intact for good, though its fellows have found the restore, and the intact member may hold its later counter: `Counters.Check` never calls `Restores.Found`. It and the member that was down are two intact witnesses, which completes a drain (`internal/protocol/clientcore/read_restored.go`). By that count, 17 restored signers and one absent keeper are enough in a section of 25 with one neighbour.

**Tried.** Nothing yet. A member should go on asking silent keepers, as for [LY4](LY4.md). Until its own keeper has answered, it should not count as intact if a fellow gives a notice. It could also take a fellow's proof of a rollback as a restore, or leave counters with several keepers.

**Test.** `TestOneAbsentKeeperHidesNoRestore`. There all four members count as intact, which is more than the cause above explains.
