# LO73. The random attacker took a delivered message for one without a receipt

State: fixed. The fault was in the test, and no mail was lost or late.

**Found by.** `make fuzz`.

**How it showed.** Seeds 20 and 859 of `TestWellSignedSchemesLeaveNothingStuck` reported a message that "was accepted, and has no receipt".

**Cause.** The test overheard receipts only in `Receipt` frames. A source that meets a gap asks the destination to sign again, and that receipt comes in a `Recertified`.
In both seeds the hostile member of the destination had already put the mail in the inbox, so no other receipt was needed. Every honest member of the destination held the message. Every honest member of the source had released it on that receipt, within 5 s of first hearing of the stream.

**Fix.** The test hears those receipts too, and checks them for rivals. It now also requires the message in the inboxes of two of the three honest members. The attacker's moves are unchanged, so each seed draws the same run as before.

**Test.** Seeds 0 to 4,999 pass, on the same nodes' code with which those two had failed. There is no script, since the nodes did nothing wrong.

**Cost.** None.
