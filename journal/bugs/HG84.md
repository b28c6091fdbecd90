# HG84. A Go sender slept for up to 15 s after each handover of a busy section

State: fixed.

**Found by.** The simulator, in seed 900194 at de02cb6d.

**How it showed.** A message spent 28 s on the check of its rank, through four handovers. For 9 s of those its client knew a key that served, and asked nothing.

**Cause.** A sealed member turns a question back at once, so a seal soon uses up the short pauses. Under a section's word that it is busy the next pause is up to 15 s, and a new key did not end it.

**Fix.** That pause ends within 2 s of the client's learning of a new key. The TypeScript client has no such pause.

**Test.** `TestAQuestionIsAskedAgainSoonUnderABusySectionsNextKey`.

**Cost.** After a handover, the questions that were paused come within 2 s, and not spread over 15.
