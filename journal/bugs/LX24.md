# LX24. After a kill and a key's life, a gateway's receipt behind 256 later messages was no proof

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** A message was followed by a batch of 300. `verify` exited with 9 for its receipt.

**Cause.** A renewal took its hashes from the section, which keeps 256. This is a case of [GS1](GS1.md).

**Fix.** The ledger's runs now also keep the hash of their first message, so that they join up. A receipt that the section cannot renew is taken through the later records' runs to the latest attestation, and renewed from there.

**Test.** `TestAReceiptIsBridgedToTheEndOfItsStream`, `TestAGatewayMendsReceiptsThatHaveNoGoodStamp`.

**Cost.** One more hash of a message, and 32 bytes, for each attestation. The format is the same.
