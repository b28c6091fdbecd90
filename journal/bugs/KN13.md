# KN13. Without `--lines`, `send` delivers what a pipe's writer had written when it died

State: open.

**Found by.** A review of what the files of fixed bugs admit.

**How it showed.** A pipe's writer was killed within `pay 3000`, and the recipient read `pay 30`.

**Cause.** The end of a dead writer's pipe looks like any other end ([CF5](CF5.md)).

**Fix.** `--lines` refuses half a line ([WX7](WX7.md)). A whole message has no such mark, and nor has a writer that dies between two lines.
A writer that dies after `pay 30` and one that means it give the same bytes and the same end. Its exit status is its parent's, and it may be gone before `send` starts. [Other ideas](../impossible.md#the-fact-never-reaches-the-program) fail too.

This file also listed holes that other fixes had left. Four now have files: [LM1](LM1.md), [LM2](LM2.md), [LM3](LM3.md) and [LM8](LM8.md). The rest were weighed on paper only. [CL6](CL6.md)'s is fixed: `recv` says when it passes over a probe.

| File | What remains | Why |
|---|---|---|
| [GA3](GA3.md) | A gateway with no state, under another `--key-log`, sends a key again. | It cannot be told from a new second gateway. One log for all was built, and failed. |
| [DI5](DI5.md) | After a crash, a node's log that has lost its end opens in silence. | A power cut leaves the same bytes. The node catches up before it votes, as with any old disk. |
| [TR11](TR11.md) | Most anchors together can forge a receipt file. | That is outside the assumptions. A whole chain would not help, since expired keys can sign one. |
| [K13](K13.md), [BJ4](BJ4.md) | Copies of a node's memory can sign against each other. | No process can tell that it is a copy. It counts as one hostile member. |
| [SY4](SY4.md) | A salvage may serve mail twice. | Only to a client of your own: both of ours drop the repeat. Left to try: remember what each call has had. |

**Test.** `TestOpenBugs/KN13` is expected to fail. `make open-bugs ONLY=KN13` runs [its script](../../internal/livetest/openbugs/scripts/kn13.py).
