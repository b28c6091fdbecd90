# ED4. A stranger has its frames taken for those of the node's own machine, which has no limits

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A stranger that dialled twice under one key flooded a section free of charge, and a message took 50 s.

**Cause.** A connection on which the node had said goodbye was dropped from its peer's record though it was still read. When the second connection ended, the record went too, so the first had the zero host and could not be paused.

**Fix.** A peer lists all its open connections, is forgotten only when it has none, and `Pause` covers them all.

**Test.** `TestEveryOpenConnectionKeepsItsHostAndCanBePaused`, and with real processes `TestAStrangerThatDialsTwiceIsStillChargedForItsFlood`. That one tells by whether the node reads a frame too large for a stranger, and so does not depend on the machine's speed.

**Cost.** None.

**Attacked.** Only read, and no attack was run. A stranger that dials again escapes a pause of its connections, but its frames are still charged to its host, and lost.
