# BB5. A liar could hide from a salvage a survivor that no known node named

State: fixed. It was what was left of AN6.

**Found by.** Someone who was attacking other fixes.

**How it showed.** An honest node named one that knew the survivor. A liar had named that one first and used up its own room, so the survivor was never asked. So too if the honest node named a liar that answered first.

**Cause.** A name was charged to the known node that led to it first, and room went to whoever answered first.

**Fix.** In both clients only half of a known node's room goes to names as they come. Once all have answered, the rest is given out, a half at a time, to the names to which that node leads and that found no room, whoever named the way first. The ways take turns, so a liar's gets one share however large it is.

**Test.** `TestOneNodeCannotHideTheWayToASurvivor`, `TestALiarThatAnHonestNodeNamesCannotHideASurvivor`, and in TypeScript "one node cannot hide the way to a survivor".

**Cost.** None: a salvage asks no more nodes than before.
