# LE1. A minority's crashes lose a section's ancestry

State: fixed. Also K4.

**Found by.** The review of 273faac.

**How it showed.** In a section of seven with a year's history, two members at a time crashed and were replaced, and in the end no node held the history. One crash of three members after two quick splits did the same.

**Cause.** Seating took no account of the ancestry, whose copy takes 100 s for each year.

**Fix.** A `Ready` says whether its node holds the ancestry. A link seats reserves only while a quorum of the new roster does, counting the leavers, who stay until it has been copied.

**Test.** `TestTheAncestrySurvivesCrashesOfOneMinorityAfterAnother` and `TestTheAncestrySurvivesOneMinorityAfterTwoSplits`, in the simulator.

**Cost.** `Ready` has one more field. An old section that grows fast, or splits, waits minutes for the copying.

**Attacked.** Only read, and no attack was run. A third that denies holding the ancestry keeps nobody from a seat while the rest hold it.
