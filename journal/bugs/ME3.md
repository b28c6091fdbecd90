# ME3. A relay keeps a source on an old census

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A relay dropped parcels, and answered each search with an old key and its genuine census. Every offer went to nodes that had left.

**Cause.** Any census of the known key counted as a fresh listing, so the search never widened.

**Fix.** A census that is listed already is no news. A listing keeps its moves, so leaving those out and putting them back is none either.

**Test.** `TestARelayCannotKeepASourceOnAnOldCensus`.

**Cost.** While a destination gives no receipts and its census stands, each search for its members takes all eight attempts.

**Attacked.** A past member that signs a new move for each answer got round it: see [BH2](BH2.md). A relay that gives one real link at a time was only thought through: each that changes the members can cost another search, 15 s later.
