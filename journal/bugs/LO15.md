# LO15. After a lost state, an identity of `--others` had its 200 turned into 410

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** The gateway was started again at once. The identity called only after a key's life, and its delivered key was `unknown`.

**Cause.** The 200 came before the log had the receipt ([KN2](KN2.md)), and only identities that were open fetched theirs in time.

**Fix.** That of KN2. Nothing need be fetched for a key that had a 200.

**Test.** `TestNoDeliveryIsToldOnTheStrengthOfItsClaim`, in `internal/gateway`.

**Cost.** That of KN2.
