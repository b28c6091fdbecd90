# LA2. A hostile leader that relays only its accomplices' mail keeps its place

State: open. Part of K42.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A leader had all mail accepted, and relayed that of one sender alone, to every section. After two minutes its members still followed it.

**Cause.** A late receipt counts against a leader only if it has lately got none from that section.

**Fix.** None is possible from what the members see. An honest leader whose destinations drop one sender's parcels, and answer its members' offers, sends them the very same messages at the same times.
So a rule that replaced this leader would let other sections depose an honest one, which `TestADestinationsLeaderCannotDriveOutTheSources` forbids. The same holds for a leader that records only its accomplices' parcels.

**Test.** `TestALeaderCannotKeepItsPlaceByRelayingForAnAccomplice` is expected to fail.

**Cost.** None.

**Known issue.** A hostile leader that carries its accomplices' mail promptly can keep its place, and make other mail take a few seconds. That still arrives within the 30 s. Its members cannot tell it from an honest leader with hostile destinations.
