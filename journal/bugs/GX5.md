# GX5. With the register, replacing lost anchors as the manual said left all mail stopped for a week

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Two of four anchors were replaced by `revise --abandon-stamps`. Every key then expired, and `rescue` changed nothing.

**Cause.** Keys stay bound to the former anchors for the overlap, which was a week by default, though too few of those were left to enter a key.

**Fix.** If too few anchors answer to keep the register, `revise` retires them at once, and refuses an overlap. `rescue` names former anchors that a key still depends on, and the revision that ends that.

**Test.** `TestScripts/register`.

**Cost.** Such a revision voids the tickets for joining and the unsealed stamps at once, as one for stolen keys does.
