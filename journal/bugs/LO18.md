# LO18. Confirmations were dropped for good while their recipient refused mail

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** A running `recv` read six letters that asked for a confirmation, from a sender who had blocked it. It warned, and acknowledged all. Only two confirmations came once the block was gone. Three times in three.

**Cause.** The Go client refuses a new message while an earlier one is refused for a full mailbox, so that the application can send it later. Nobody can send a confirmation later, since its letter has gone.

**Fix.** A confirmation is saved all the same, for `recv`, the gateway and every other caller. TypeScript has no such refusal.

**Test.** `TestConfirmationsAreSavedWhileTheirRecipientRefusesMail`, in `client`.

**Cost.** A sender who takes no mail can leave a confirmation in its reader's state for each letter, up to the client's backlog of 65,536 messages for one recipient. Beyond that, `recv` and the gateway still warn and read on.
