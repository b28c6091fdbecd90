# GS1. A gateway's receipt is lost if it gets no stamp for five hours, and over 1,024 messages follow it

State: open.

**Found by.** The fixing of [LO14](LO14.md).

**How it showed.** A gateway is killed just after a 200. The receipt is stamped only at its next start, and never if its key has expired by then.

**Cause.** The 200 does not wait for the stamp.

**Fix.** In part. A gateway now has such a receipt renewed (`Client.Renew`): the recipient's section signs the stream's head again, and a member of the sender's gives the hashes that lead there. That costs a POST nothing.
It also covers anchors that were down for a key's life, and stamps that [a revision voids](LO33.md) after the key has expired. The receipt's date is then that of the renewal.

A section keeps only a stream's last 256 hashes, and a receipt has room for 1,024. So an older message's receipt cannot be renewed.

We also had the 200 wait up to 5 s for the stamp ([patch](../gateway-state-stamps.patch)). The anchors stamp once a second under load, so each POST then took about two seconds on loopback.
`two gateways share their keys` went from 19 s to 141 s, of the 180 that it is allowed. The wait also cannot cover anchors that are down, since mail must flow without them.

**Test.** `TestAGatewayMendsReceiptsThatHaveNoGoodStamp` demands the renewal, also behind 300 later messages. `TestApplications/a_gateway_stamps_its_receipts_as_it_stops` demands a stamp before a stop, and at the start after a kill.

**Cost.** The gateway's journal has format 6, since a renewed receipt keeps its own hashes.

**Since then.** The gateway's own records lead to the section's last hashes ([LX24](LX24.md)). What is left: a receipt file has room for 1,024 hashes, and the records lack those of deleted keys and of a file's earlier parts. `TestAReceiptIsBridgedToTheEndOfItsStream` is expected to fail for the first.
