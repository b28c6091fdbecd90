# BB5. A liar can hide from a salvage a survivor that no known node names

State: open. It is what is left of AN6.

**How it showed.** An honest node named one that knew the survivor. A liar had named that one first and used up its own room, so the survivor was never asked.

**Cause.** A name is charged to the known node that led to it first.

**Fix.** None has been written. To charge it to every node that names it would let one liar, whom all honest nodes name, use up the room of all. To give each named node room of its own would let a liar keep a salvage open without end.

**Test.** `TestOneNodeCannotHideTheWayToASurvivor`, which is expected to fail.

**Known issue.** If a section has lost its quorum, and no node that the reader knows can name a survivor directly, a hostile node can keep a salvage from finding it. The drain ends as incomplete and nothing is lost, and a reader that is given the survivor's URL gets the mail.
