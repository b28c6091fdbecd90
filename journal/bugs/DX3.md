# DX3. Members that have forgotten keep out of the agreement, and the section stops for good

State: fixed. It was a bug of the first cure for DI2.

**Found by.** The review of 273faac.

**How it showed.** Nine old disks stopped a section with all 25 up, if they came back in a handover, or if one member claimed to have sealed. With a few dead members, fewer did, and nothing said why.

**Cause.** A member that had forgotten decided by the others' claims whether it was needed, and never joined a handover that had begun.

**Fix.** It always takes part, as far as that is safe, and so needs nobody's claim about that (DI2). If members are missing it names them, and `--without` lets it go on.

**Test.** `TestASectionGoesOnWhenOldDisksComeBackDuringAHandover` and `TestASectionGoesOnWithOldDisksAndAFewOtherFaults`.

**Cost.** If old disks and dead members together are over a third, the section waits for the dead or for its operators, even if only one is dead. That cannot be avoided without DX2: five old disks beside four dead members look just like five beside a hostile third and four members that are cut off with the key's successor. A hostile member can likewise hold up such a section, until the operators name it.

**Attacked.** A member that sends no ballots stopped such a section without being named (BF1), and one that claims to have decided kept old disks out (BF2).
