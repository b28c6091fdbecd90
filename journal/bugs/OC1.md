# OC1. Past censuses, given one at a time, keep a source from a destination's members

State: open. [ME3](ME3.md) foresaw it.

**Found by.** The review of 42824821.

**How it showed.** All members of three live keys of a distant section had left. The source's leader carried nothing, and a relay answered each narrow search with the next of those keys and its genuine census.
An accepted message took 19.6, 35.6 and 51.6 s with one, two and three censuses, and 2 s with none. Beside an honest leader it took 0.3 s.
While a leader could pass a census to its members, that leader alone could do the same, with 15.5, 29.5 and 43.5 s. That way is gone.

**Cause.** Any other census than the listed one ends a search, and counts as fresh for 15 s.

**Fix.** None has been tried. A search could go on widening until its mail has a receipt.

**Test.** `TestPastCensusesInTurnMakeNoMailLate/relay`, in `internal/protocol/core`, is expected to fail.

**Known issue.** If a distant section has replaced all its members within a key's life, a hostile leader at the source and a hostile relay can delay mail for it by about 16 s for each past census. Nothing is lost.
