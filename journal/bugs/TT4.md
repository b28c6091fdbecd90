# TT4. A member with only its key left while its section was calling it back

State: fixed. What is left is CH3.

**Found by.** The simulator, with `--turmoil`: seeds 1152 and 1353 at 8a0134e.

**How it showed.** Two members of five lost all but their keys, and were told to leave. Their fellows probed them, but they went all the same, and the section had no quorum.

**Cause.** Such a node looked for its seat for 15 s from its start, even if it had been called by then and had yet to verify the caller's key.

**Fix.** Each such call gives it those 15 s afresh. Since anyone can call, that ends three minutes after its start.

**Test.** `TestAMemberWithOnlyItsKeyDoesNotLeaveWhileItIsBeingCalled`. Both seeds pass.

**Cost.** A stranger can keep a node that has just started, and has no seat, from obeying SIGTERM for those three minutes.

**Attacked.** A tester attacked it on real processes, and found [OP11](OP11.md). None of some 80 leavers hung.
