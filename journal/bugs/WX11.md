# WX11. `recv` exits before it has unlocked its confirmation, which then holds back that identity's later mail

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** The asker's section was slow for four seconds. Its device then got neither the confirmation nor the next letter.

**Cause.** `recv` waited only for acceptance.

**Fix.** It waits for delivery within the same ten seconds, and warns otherwise. What is then left is [LX11](LX11.md).

**Cost.** While an asker's section is down, `recv` takes those ten seconds.

**Test.** `unlocksAfterAnOutage` in `TestLive`.
