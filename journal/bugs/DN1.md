# DN1. Dozens of dark sections hide a destination that lies behind a hostile leader

State: fixed.

**Found by.** A review of [the searches](../dark-sections.md).

**How it showed.** With accepted mail for 56 dark sections, a message for a live one took 33 s. With 25 it took 6 to 21 s in five runs.

**Cause.** A destination whose narrow questions a leader drops looks like a dark one. A turn asks again for ten destinations, so with more of them only some holders find the live one.

**Fix.** The bound is gone. A turn asks again at width 3 for every destination that has accepted mail. The message above now takes 18 s.

**Test.** `TestAnyNumberOfDarkSectionsHideNoDestination`, in `internal/protocol/core`.

**Cost.** Nine frames a hop, in each turn, for each dark destination beyond ten. A turn has at most 256. With half of 36 sections cut off that was [under 2% more frames](OC1.md). It was not measured with thousands of sections, where a source has more destinations.
