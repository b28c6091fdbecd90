# PA7. One dark section blocks mail for its healthy sibling, in a network of 8,000 sections

State: gone.

**Found by.** The review of 273faac.

**How it showed.** At 13 bits, two overdue messages for a dark section kept out all mail for its sibling.

**Cause.** The breaker's limit rounded up to the same number for a section and for its parent.

**Fix.** A prefix counts only if its limit is above that of the section in question.

**Test.** `TestADarkSectionBlocksNoMailForItsSibling`, at 6 and at 13 bits.

**Cost.** None.
