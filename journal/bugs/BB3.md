# BB3. A hostile third could hold up a listing, a discard or a rule for hours

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One honest member was down for two seconds, and the hostile ones gave an empty page every five. The Go client would have waited for 4,096 of those.

**Cause.** A member that had failed was asked again only in the next round, and a round had no limit. The TypeScript client always had one.

**Fix.** A round has 16 s, and twice as long after each that has run out.

**Test.** `TestAHostileThirdCannotHoldUpAListingOrADiscard`.

**Cost.** A listing that takes over 16 s starts again.

**Attacked.** Only read, and no attack was run. A hostile third can keep a round open to its limit, but what the honest ones said in it is kept.
