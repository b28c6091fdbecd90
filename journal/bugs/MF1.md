# MF1. A mailbox with room was called full when an inquiry had no answer

State: fixed.

**Found by.** `TestLive/devices_come_and_go`, once, and then by reading the code.

**How it showed.** `Send` returned `ErrMailboxFull` for a mailbox that was being read, while two members of its section at a time were killed and restarted.

**Cause.** A receipt raises a doubt when room is short, and also when its coordinator is catching up. The sender's section then asks one member of the destination, drawn by lot.
If that one was down, the send was refused as `MAILBOX_FULL`, and after enough such refusals the client takes no more mail for that recipient.
The test below shows that path. The test failed again with this fix, and can really fill its mailbox: see [failures by chance](../failures-by-chance.md).

**Fix.** Silence is refused as `OVERLOADED`, which a client retries while it goes on taking mail.

**Test.** `TestAnUnansweredInquiryCallsNoMailboxFull`.

**Cost.** While a section with a full mailbox cannot be reached, its senders are not told that the mailbox is full, and each refusal narrows their client's window to one call.
