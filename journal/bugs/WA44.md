# WA44. A gateway's DELETE does not cover the letters before a gap

State: fixed.

**Found by.** An independent test of the fixes of rollbacks, on real processes, in 4 of 4 runs.

**How it showed.** Letters 1, 2, 3 and 7 came in one stream. After a 204 for 7, each new event stream brought 1, 2 and 3 again.

**Cause.** The gateway compared streams exactly, while its events and the client's acknowledgement go by the original stream.

**Fix.** The gateway drops and confirms what the client acknowledges: letters with lower numbers in the original stream, if they came before. A late letter that came afterwards stays.

**Test.** `TestAnAcknowledgementCoversWhatCameBeforeItAcrossAGap`. The case on real processes passes.

**Cost.** None.
