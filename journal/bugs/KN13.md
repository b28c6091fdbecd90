# KN13. `send --lines` delivers half a line if the pipe's writer dies, and other fixes left smaller holes

State: open.

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** A pipe's writer was killed within the line `pay 3000`, and the recipient read `pay 30`.

**Cause.** The end of a dead writer's pipe looks like a last line with no newline ([CF5](CF5.md)).

These others are known from the files that are named. They have not been run, and have no expected failure.

| File | What remains |
|---|---|
| [HN2](HN2.md) | A rival can replace mail with a receipt, if all its signers that are heard are hostile or have old disks. |
| [GA6](GA6.md) | Machines that share a TypeScript store over a network do not see each other's lock, and can lose a saved message. |
| [GA3](GA3.md) | A gateway with no state, under another `--key-log`, sends a key again. |
| [DI5](DI5.md) | After a crash, a node's log that has lost its end opens in silence. It counts as an old disk. |
| [TR11](TR11.md) | Most anchors together can forge a receipt file. |
| [K18](K18.md) | A crash within a sync forgets a used pass, which then works once more. |
| [K13](K13.md), [BJ4](BJ4.md) | Copies of a node's memory can sign against each other. |
| [SY4](SY4.md) | A salvage may serve mail twice. |
| [CL6](CL6.md) | A raw message that equals the probe's marker is acknowledged unseen. |

**Fix.** None has been tried.

**Test.** `TestOpenBugs/KN13` is expected to fail. `make open-bugs ONLY=KN13` runs [its script](../../internal/livetest/openbugs/scripts/kn13.py).
