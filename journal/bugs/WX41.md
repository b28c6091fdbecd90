# WX41. `rescue` said that a healthy section had lost its state, if that section handed over during the survey

State: fixed.

**Found by.** An independent test of chains of keys.

**How it showed.** `rescue --dry-run` exited with 7, and offered to refound a section that gave receipts.

**Cause.** Members were asked once. A later answer named the section's new key, whose root their older reports did not have.

**Fix.** Before it calls a section stopped, the survey asks each member again that it had asked before it knew the key.

**Test.** `TestASectionThatHandsOverDuringASurveyHasNotStopped`.

**Cost.** Half a second, and one more question for those members.
