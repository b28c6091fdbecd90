# HG68. Two returned anchors call a stopped section disputed, and the manual's steps never revive it

State: fixed.

**Found by.** An independent test of the fixes for [HG1](HG1.md) and [HG3](HG3.md), on real processes, in 4 of 4 runs.

**How it showed.** Two of four anchors were off while members came and went. The section then lost its quorum or its power, and its key expired. `rescue` at the returned anchors said `disputed` and signed nothing, so the order had two of three signatures.

**Cause.** The survey doubts a link from an expired key if few of that key's members are left to speak for it. The anchors that stayed lifted that doubt only by a live key, and a stopped section has none.

**Fix.** A link is believed if it is on the way to the newest keys, live or expired, of so many anchors that every checkpoint needs one of them. Those need not hold the same key. The survey also follows the anchors' expired keys to find members.

**Test.** `TestAnchorsReturn/ToAStoppedNetwork`, in the simulator: with and without a quorum, and with some or all of the anchors' former fellows gone.

**Cost.** A survey fetches the old keys of any anchor that is behind. One anchor of four may be hostile, so if three were away, the word of the one that stayed does not lift the doubt. Their operators must then choose to trust it, by naming it with `--node`.
