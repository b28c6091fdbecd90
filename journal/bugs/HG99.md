# HG99. On a slow line a gateway can need two or three times as long as its mail takes

State: open.

**Found by.** Larger variants of the scripts of [HG91](HG91.md) and [HG92](HG92.md), on real processes, while those were being fixed.

**How it showed.** A gateway with 30 identities, in a section of 13 and at 512 kbit/s, took about 140 s for 70 s of mail. With 25 members HG92's case took 175 s, and `/readyz` gave one 503. That was one run, before the fix's last change. Nothing was lost.

**Cause.** In the first case each identity's proofs and list of devices fill the line at the start. The second was not traced.

**Fix.** None has been tried.

**Test.** `TestManyClientsStartOnASlowLineWithLittleWaste`, in `client`, is expected to fail. Its section has only seven seats, so a history of 120 links makes its proofs large. The second case has no test.
