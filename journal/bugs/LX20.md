# LX20. Later sends never renewed the receipts of a message to many

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** With a round trip of 100 ms, five sends on the next day renewed none of 300 receipts, and gave no warning.

**Cause.** `send` stayed for 3 s, and a batch of up to 1,024 saved nothing until all were renewed and stamped.

**Fix.** Renewals are stamped and saved as they come. One without an answer lets another begin after a second. `send` stays until nothing has moved for 3 s, and warns if some are left.

**Cost.** The first `send` after a large message to many takes as long as its renewals.

**Test.** `TestABriefRunRenewsWhatCanBeRenewed`.
