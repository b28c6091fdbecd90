# GS1. A gateway that is killed leaves its last receipts unstamped

State: open.

**Found by.** The fixing of [LO14](LO14.md).

**How it showed.** A gateway is killed just after a 200. The receipt is stamped only at its next start.

**Cause.** The 200 does not wait for the stamp.

**Fix.** None is in. We had the 200 wait up to 5 s for the stamp ([patch](../gateway-state-stamps.patch)). The anchors stamp once a second under load, so each POST then took about two seconds on loopback.
`two gateways share their keys` went from 19 s to 141 s, of the 180 that it is allowed. The wait also cannot cover anchors that are down, since mail must flow without them.

**Test.** `TestApplications/a_gateway_stamps_its_receipts_as_it_stops`.

**Known issue.** If a gateway is killed, and stays down for over five hours, the receipts of its last two seconds can no longer be stamped, unless their files were fetched. The keys stay delivered.
