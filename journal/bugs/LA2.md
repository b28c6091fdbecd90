# LA2. A hostile leader that relays only its accomplices' mail keeps its place

State: open. Part of K42.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A leader had all mail accepted, and relayed that of one sender alone, to every section. After two minutes its members still followed it.

**Cause.** A late receipt counts against a leader only if it has lately got none from that section.

**Fix.** None is possible from what the members see. An honest leader whose destinations drop one sender's parcels, and answer its members' offers, sends them the very same messages at the same times.
So a rule that replaced this leader would let other sections depose an honest one, which `TestADestinationsLeaderCannotDriveOutTheSources` forbids. The same holds for a leader that records only its accomplices' parcels.

**Attacked.** A later review looked for a way round that argument, and built none of these.

| Idea | Why it fails |
|---|---|
| Members relay the same parcels, and compare. | A parcel names its source, so a hostile destination answers theirs and not the leader's. |
| The leader shows its next hop's signed confirmation. | That hop can be an accomplice, and a hostile hop can deny an honest leader one. |
| The leader relays through a member, as a witness. | It can do so, and then keep the certificate from the destination. |
| Leaders have a limited term. | That needs no evidence, but honest sections then lose their central leader too, and a hostile third still leads a third of the time. |

**Test.** `TestALeaderCannotKeepItsPlaceByRelayingForAnAccomplice` is expected to fail.

**Cost.** None.

**Known issue.** A hostile leader that carries its accomplices' mail promptly can keep its place, and make other mail take a few seconds. That still arrives within the 30 s. Its members cannot tell it from an honest leader with hostile destinations.
