# GX7. With the register, a section that returned with an anchor while another anchor was down exchanged no mail until a rescue

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** Three of four anchors were up, and both sections made keys, but the returned one never learnt its neighbour's.

**Cause.** Entries reached the returned anchor's book, but not its atlas, from which it signs checkpoints.

**Fix.** An anchor that holds no live key of a section trusts the live key that a certified entry succeeds.

**Test.** `TestAnAnchorTrustsTheLiveKeyOfAnEntry`.

**Cost.** None.
