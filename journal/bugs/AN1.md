# AN1. A forwarder could have any message given up

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Within 3 ms a message was given up as a conflict, although it arrived.

**Cause.** Only refusals of `Send` were signed. The forwarder named an unknown key and refused the `Prove` that followed, or refused a `Ping`, and the client counted that as the member's refusal of the message.

**Fix.** In both clients the error with which any call to a member ends counts as `UNAVAILABLE`, since nobody signs it.

**Test.** `TestAForwarderCannotHaveAMessageGivenUpByRefusingAnotherCall`, `TestLiarsChangeNothingThatAClientReports`, and "a forwarder cannot have a message given up by refusing another call" in TypeScript.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Every call to a member ends through the one function that takes the reason off, and only signed refusals count towards giving up.
