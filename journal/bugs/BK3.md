# BK3. A member never asks for the mail that it has set aside while the stream's next message is being offered

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** In [BK2](BK2.md)'s test, a holder that kept its seat did not once ask the source in 25 minutes.

**Cause.** It asked when its surveys had rested for a minute. Each offer of a message behind the gap starts a survey.

**Fix.** Mail that has been set aside has a timer of its own.

**Test.** The case "it stays" of `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, in `internal/protocol/core`.

**Cost.** None.
