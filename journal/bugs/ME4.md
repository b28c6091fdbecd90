# ME4. One client closes a section's entrance while any one section is dark

State: gone.

**Found by.** The review of 273faac.

**How it showed.** After a window of mail for a dark section at each member, none of 25 took a message for any destination.

**Cause.** The entrance's allowance was one for all destinations.

**Fix.** A part of each member's share stays open for every other destination, for a run of any length.

**Test.** `TestOneClientsMailForADarkSectionClosesNoEntrance`.

**Cost.** None.
