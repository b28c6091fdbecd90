# BH2. A relay and a past member keep a source on an old census, with one new move after another

State: fixed. It was left by ME3.

**Found by.** Someone who was attacking other fixes.

**How it showed.** A relay dropped parcels, and answered each search with an old census and a move that one of its nodes had just signed. After ten minutes the accepted message had no receipt.

**Cause.** A new move made the listing count as fresh, so the search ended before it was wide enough to pass the relay.

**Fix.** Moves are kept and followed, but only another census ends a search.

**Test.** `TestARelayCannotKeepASourceOnAnOldCensus`, with its third case.

**Cost.** A source that learns only of moves offers again at its next timeout or turn, and not at once.
