# AN6. One node hid the only copy of mail from a salvage

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** Nothing was salvaged, although an honest node named the survivor that held both letters.

**Cause.** All nodes shared one limit of 1,024 names, which the liar filled first.

**Fix.** In both clients each known node may lead to 256 others, and their names are asked in turn.

**Test.** `TestOneNodeCannotCrowdTheSurvivorsOutOfASalvage`, and the TypeScript test of that name.

**Cost.** Each liar can have 256 nodes asked.

**Attacked.** A liar that names a node on the way to the survivor first gets round it: see BB5.
