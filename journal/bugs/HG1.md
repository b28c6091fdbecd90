# HG1. Two of four anchors that were off for a night never come back, and no new client or node can start

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Two anchors were off for longer than a key lives. Both then waited for a checkpoint. `rescue` on those two asked for a third signature, and on the sound anchors it signed nothing and exited with 0. Losing both stores does the same.

**Cause.** A checkpoint takes three anchors, and `Anchor.AskAnchor` signs only for a key that it trusts. `Survey.cause` looks at the heads of one anchor alone.

**Fix.** An anchor that has lost its store catches up by itself: every section that lists an anchor keeps a recent checkpoint, where it used to do so only if all anchors had to sign.
After a night no such checkpoint exists, and [the word of the two that stayed is not safe](../rescue.md#anchors-that-return). One run of `rescue` at either returned anchor now ends it, with no file and no other signature.
The survey asks every anchor, so a run at a sound one exits with 7 and names those that are behind.

**Test.** `TestAnchorsReturn`, in the simulator, for one to four anchors, away or wiped. `TestOpenBugs/HG1` on real processes.

**Cost.** Each member of a section with an anchor asks for a checkpoint every three hours. If too many anchors were away, new clients wait until an operator has acted.
