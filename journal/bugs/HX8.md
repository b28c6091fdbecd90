# HX8. On Windows, a stranger's letter with a long name stops every `recv`

State: fixed.

**Found by.** An independent test of the commands, under Wine.

**How it showed.** A file named `COM9`, 156 spaces and `x` could not be saved, and other senders' mail waited behind it.

**Cause.** The name was checked before it was cut, and Windows ignores the spaces that the cut left at its end.

**Fix.** The name is cut, trimmed and then checked. A file whose name the system refuses for any reason is saved under its ID.

**Test.** `TestANameIsMadeSafeAfterItIsCut` and `TestAFileWhoseNameIsRefusedIsSavedUnderItsID`. The fix was not run on Windows or under Wine.

**Cost.** None.
