# AW5. The TypeScript client could not check the evidence of a fork

State: fixed. It was part of K15.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** It refused every such file as "not a receipt".

**Cause.** It had no code for them.

**Fix.** `verifyForkFile` checks one as `lanternet verify` does.

**Test.** "the evidence of a fork names its culprits, if the anchors confirm its key".

**Cost.** None.

**Attacked.** Only read, and no attack was run. It goes through the same check of the key as a receipt file does.
