# LO65. A founder that had moved to another section could not be asked for its proof

State: fixed.

**Found by.** An independent test of the upgrade, on real processes, in 3 of 7 runs.

**How it showed.** Such a founder had signed a receipt that was unstamped at the upgrade. With all founders up, `stamp` got no [proof](HO1.md), and `verify` exited with 9.

**Cause.** Both clients sought a founder only in the section of its address in the network file.

**Fix.** They also ask in the section that signed the receipt, and at the founder's URL in that file. A proof verifies itself, so any route will do.

**Test.** `TestAFounderIsFoundThoughItHasMoved`, in `client`, and TypeScript's `founders.test.ts`.

**Cost.** Up to nine calls at once for each founder. One that has changed both its URL and its section since it signed is still not found. Only the sender can then [renew](GS1.md) the receipt.
