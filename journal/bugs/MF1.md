# MF1. A mailbox with room was called full when an inquiry had no answer

State: fixed.

**Found by.** `TestLive/devices_come_and_go`, once, and then by reading the code.

**How it showed.** `Send` returned `ErrMailboxFull` for a mailbox that was being read, while two members of its section at a time were killed and restarted.

**Cause.** A receipt raises a doubt when room is short, and also when its coordinator is catching up. The sender's section then asks one member of the destination, drawn by lot.
If that one was down, the send was refused as `MAILBOX_FULL`, and after enough such refusals the client takes no more mail for that recipient.
The test below shows that path. That it was the path of the failed run is not shown: the nodes' logs were not kept, and that machine's disk may have been nearly full, in which case the answer was true.

**Fix.** Silence is refused as `OVERLOADED`, which a client retries while it goes on taking mail.

**Test.** `TestAnUnansweredInquiryCallsNoMailboxFull`.

**Cost.** While a section with a full mailbox cannot be reached, its senders are not told that the mailbox is full, and each refusal narrows their client's window to one call.
