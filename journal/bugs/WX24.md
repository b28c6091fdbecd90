# WX24. A lost backlog that was posted again in order got 410 from some key on

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With `wait=0`, one key was called behind a key that had just been delivered, and so were all later ones.

**Cause.** An earlier claim counted as on its way only while its record was pending. The record is delivered before the log has the receipt.

**Fix.** A delivered record counts too. A post now looks only at the record just before it, and no longer at every claim's.

**Test.** `TestAClaimIsInTurnBehindADeliveryThatTheLogLacks`.

**Cost.** None.
