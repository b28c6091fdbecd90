# KN13. `send --lines` delivers half a line if the pipe's writer dies, and other fixes left smaller holes

State: open.

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** A pipe's writer was killed within the line `pay 3000`, and the recipient read `pay 30`.

**Cause.** The end of a dead writer's pipe looks like a last line with no newline ([CF5](CF5.md)).

**Fix.** One was built, and dropped: refuse a last line that has no newline. The script then passes. But `printf 'a\nb'` and `cat` of such a file fail too, which work in the last release and are far commoner. Two tests of the command failed, and four live ones feed it so.
A writer that dies after `pay 30` and one that means it give the same bytes and the same end, so no reader can refuse only the first. Its exit status is its parent's, and it may be gone before `send` starts.

These others are known from the files that are named. They were weighed on paper only, and have no expected failure. [CL6](CL6.md)'s is fixed: `recv` says when it passes over a probe.

| File | What remains | Why |
|---|---|---|
| [HN2](HN2.md) | A rival can replace mail with a receipt, if all its signers that are heard are hostile or have old disks. | No evidence for the true message is then at hand. To wait for every member would let one stop a revival. |
| [GA3](GA3.md) | A gateway with no state, under another `--key-log`, sends a key again. | It cannot be told from a new second gateway. One log for all was built, and failed. |
| [DI5](DI5.md) | After a crash, a node's log that has lost its end opens in silence. | A power cut leaves the same bytes. The node catches up before it votes, as with any old disk. |
| [TR11](TR11.md) | Most anchors together can forge a receipt file. | That is outside the assumptions. A whole chain would not help, since expired keys can sign one. |
| [K18](K18.md) | A crash within a sync forgets a used pass, which then works once more. | Only a call's sole reply can wait for a sync. Left to try: hold all of a reading's replies behind it. |
| [K13](K13.md), [BJ4](BJ4.md) | Copies of a node's memory can sign against each other. | No process can tell that it is a copy. It counts as one hostile member. |
| [HG64](HG64.md) | First readers that a full section has refused are listed once it has room, so mail is kept for them until they are removed. An independent test saw that for 6 of 6. | A rule that has left cannot be taken back. |
| [SY4](SY4.md) | A salvage may serve mail twice. | Only to a client of your own: both of ours drop the repeat. Left to try: remember what each call has had. |

**Test.** `TestOpenBugs/KN13` is expected to fail. `make open-bugs ONLY=KN13` runs [its script](../../internal/livetest/openbugs/scripts/kn13.py).
