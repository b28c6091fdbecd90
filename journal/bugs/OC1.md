# OC1. Past censuses, given one at a time, keep a source from a destination's members

State: fixed. [ME3](ME3.md) foresaw it.

**Found by.** The review of 42824821.

**How it showed.** All members of three live keys of a distant section had left. The source's leader carried nothing, and a relay answered each narrow search with the next of those keys and its genuine census.
An accepted message took 19.6, 35.6 and 51.6 s with one, two and three censuses, and 2 s with none. Beside an honest leader it took 0.3 s.
While a leader could pass a census to its members, that leader alone could do the same, with 15.5, 29.5 and 43.5 s. That way is gone.

**Cause.** Any other census than the listed one ends a search, and counts as fresh for 15 s.

**Fix.** If the members that a search has found give no receipt in 2*T*, the node asks once more, round the relays' leaders. It takes every later census among the answers, since a liar may answer first. The message above now takes 4 s.
That question has width 3 after a first census, which [a dark section's neighbour](../dark-sections.md#a-neighbour-answers) gives too, and width 11 after one that replaces another.

**Test.** `TestPastCensusesInTurnMakeNoMailLate`, in `internal/protocol/core`.

**Cost.** A partition costs a little more. The table has one simulated run each of `speed/sections/partition.json` on `vm2`, before and after this fix and that of [DN1](DN1.md).

| Cut off | Cores during the cut | Frames a second | Slowest receipt of mail sent after the healing |
|---|---|---|---|
| A quarter | 11.5, 11.7 | 35,700, 36,600 | 13.7 s, 11.6 s |
| Half | 11.8, 11.8 | 38,900, 39,500 | 16.8 s, 16.7 s |
