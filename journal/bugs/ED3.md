# ED3. A captured section crashes every member of its sibling, again after each restart

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A section signed a census with one member too many, and asked to merge. All the sibling's members panicked on a negative seat.

**Cause.** Nothing checked that a census lists its key's roster, though seats index both.

**Fix.** The atlas neither keeps nor returns a census whose members are not just the roster.

**Test.** `TestSiblingSurvivesACensusThatDoesNotFitItsRoster`.

**Cost.** One comparison of rosters for each look-up.

**Attacked.** A captured section asked to merge with five other false censuses: reserves that repeat its members, that are the sibling's own members, or that are as many as fit; members at the sibling's addresses with no endpoints; and no members. The sibling restarted, and served mail each time.
