# DN1. Dozens of dark sections hide a destination that lies behind a hostile leader

State: open.

**Found by.** A review of [the searches](../dark-sections.md).

**How it showed.** With accepted mail for 56 dark sections, a message for a live one took 33 s. With 25 it took 6 to 21 s in five runs.

**Cause.** A destination whose narrow questions a leader drops looks like a dark one. A turn asks again for ten destinations, so with more of them only some holders find the live one.

**Fix.** None. A higher bound costs every partition more. Relays that search for themselves would remove the cause.

**Test.** `TestAnyNumberOfDarkSectionsHideNoDestination`, in `internal/protocol/core`, is expected to fail.

**Known issue.** If a section holds accepted mail for dozens of sections that are cut off, and a hostile leader lies on the way to another, mail for that one can take over 30 s. Nothing is lost.
