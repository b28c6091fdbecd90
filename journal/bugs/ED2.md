# ED2. One frame from a stranger kills any node that has no place yet

State: fixed. Also HA3.

**Found by.** The review of 273faac.

**How it showed.** An empty `RollCall` made a newcomer, or a member with an empty disk, dereference a nil key.

**Cause.** Until a node is placed its term is zero, so the zero `Ref` named it.

**Fix.** A node without a key answers no roll call.

**Test.** `TestNodeWithoutAPlaceSurvivesAStrangersRollCall` and `TestANewcomerSurvivesAnEmptyMessageOfAnyKind`.

**Cost.** None.

**Attacked.** Only read, and no attack was run. Nothing was found.
