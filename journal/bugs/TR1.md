# TR1. One member cuts its section off from a distant section for good

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** After two distant sections had merged and split again, one member had one half listed in the table without the other. No mail then passed to or from the other half. In 72 of 100 random histories some key could never be listed.

**Cause.** Listing one half dropped the entry at which the walk to the other half would have ended, on that side of the merge.

**Fix.** A walk also ends at a key whose addresses are all held by entries of higher generations. It does not go by birth, which a forger can backdate.

**Test.** `TestOneMemberCannotCutItsSectionOffFromHalfOfASplit`, in `internal/protocol/core`, and the three tests of `internal/protocol/table/walk_test.go`.

**Cost.** None.
