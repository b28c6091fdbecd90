# BL6. A new client that waited for the anchors did not say so

State: fixed. It came with the fix of [K9](K9.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** With the only anchor frozen, and a running node given as `--node`, `recv` said only that no node answers and that a call had timed out.

**Cause.** Both clients report the last failure. The node says within seconds that the anchors have not confirmed the clock, and the anchor's own silence ends later.

**Fix.** While its clock is unconfirmed, a client keeps that reason. The commands' hint then names the clock and the anchors, and no longer `--node`, which would not help.

**Test.** `TestANewClientSaysThatItWaitsForTheAnchors`, the script `untimed.txtar` in `cmd/lanternet`, and in TypeScript "a new client says that it waits for the anchors".

**Cost.** None.
