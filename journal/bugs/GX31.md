# GX31. A TypeScript device with its own key takes quadratic time in the number of senders

State: fixed.

**Found by.** An independent test of devices, on real processes.

**How it showed.** 8,000 short letters took minutes, against 16 s with the identity's key.

**Cause.** Each unlock and each acknowledgement walked all senders' unlocks and held letters.

**Fix.** Unlocks are indexed by the signer whose letters they wait for, and an unlock stirs only that signer's line.

**Test.** None in CI, which has no timed tests. `keyed.test.ts` covers the paths.
