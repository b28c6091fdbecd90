# LO14. A gateway's clean stop left its last receipts unstamped

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A job started the gateway, had a 200 and stopped it. After a key's life the receipt could no longer be stamped, and `verify` exited with 9.

**Cause.** Receipts gather for two seconds, and `Close` only cancelled the stamping.

**Fix.** `Close` has the rest stamped. A kill is still [open](GS1.md).

**Test.** `TestApplications/a_gateway_stamps_its_receipts_as_it_stops`.

**Cost.** A stop takes up to 15 s longer while the anchors are down, or 30 s with `--others`.
