# GU9. A hostile member may put a repeated letter after later mail, if its signer's clock is fast

State: open.

**Found by.** Reasoning about the fix of [GU8](GU8.md). By that reading 252d2197 has it too.

**How it showed.** It has not been shown.

**Cause.** A repeat does not know the rank that its letter had. If only a liar has seen the signer's rank, and that is above the repeat's, later mail can be ranked between the two. The liar then serves the first signature. `Original.Held` does not prevent that.

**Fix.** None has been tried. The model in `model/followers_test.go` should look for it first.

**Test.** None yet.

**Known issue.** By argument only: if a letter is repeated, as a restored gateway does, and its signer's clock was fast, a hostile member that kept the first signature may have it read after the sender's later mail in other streams. Nothing is lost or repeated.
