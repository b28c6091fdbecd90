# DS4. A gateway gives a receipt file before its log of keys has the delivery

State: fixed. It was what was left of CX1.

**Found by.** The developer who was attacking the fix of CX1.

**How it showed.** While `GET /v1/messages/KEY` still answered 202, because the log had the message as on its way, `GET /v1/messages/KEY/receipt` went on to serve the file. A gateway that was restored just then would have called that message unknown.

**Cause.** Only the first of the two looked at the log.

**Fix.** The second answers 409 until the log has it, as for any pending message.

**Test.** `TestNoDeliveryIsToldBeforeTheLogHasIt`.

**Cost.** None.

**Attacked.** A tester attacked it on real processes, and it held.
