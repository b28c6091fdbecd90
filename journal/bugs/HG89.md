# HG89. If three of four anchors were away, `rescue` can call a stopped section disputed

State: open. It is what is left of [HG68](HG68.md).

**Found by.** The review of that fix, and then a script in the simulator.

**How it showed.** Three anchors were off while a section replaced two members and then lost three. All keys expired. At a returned anchor the survey said `disputed`, so its operator could sign nothing.

**Cause.** The link from that anchor's last key has few members left to speak for it, and only one anchor. A branch that former members had forged, beside one hostile anchor, would give the same answers.

**Fix.** None is safe while one anchor may be hostile, though nobody has tried to beat that argument. Operators who trust the anchor that stayed can name it with `--node`, and the command now says so.

**Test.** `TestThreeAnchorsReturnToAStoppedNetwork` is expected to fail. It also checks that cure.
