# ME5. A leader's plan makes an honest member hold a false link

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A hostile leader planned a joint signature by itself alone. An honest member made a link of that one share, and stopped repeating its vote. With that vote lost and needed, the section stayed sealed.

**Cause.** Nobody checked that a plan names a quorum.

**Fix.** A member ignores a plan with fewer signers than a quorum, and the link goes ahead on a list.

**Test.** `TestALeadersPlanCannotMakeAMemberHoldAFalseLink`, in `internal/protocol/core`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A plan that names a quorum needs shares from honest members.
