# DS1. At a lag of two seconds or more, a key's renewal takes minutes, or never comes

State: fixed.

**Found by.** The developer who was looking for the cause of [CX2](CX2.md).

**How it showed.** At a lag of 4 s, and beside one member whose `Ready` was lost, a key that was due was not renewed in four minutes. At 2 s, a renewal that members with old disks had asked for took over a dozen rounds.

**Cause.** A leader that can only renew the key waits a while for stragglers, or for a better reason. That wait grew with the lag without limit, but the time that the members allow it stops at five seconds. So each leader waited out its own turn.

**Fix.** The wait stops short of that allowance (`draft` in `membership/leader.go`).

**Test.** `TestALeaderOnAFullMachineDoesNotWaitOutItsOwnTurn`.

**Cost.** At a lag of over 0.8 s, a join or a split whose nodes are slow to answer may have to wait for the next handover.
