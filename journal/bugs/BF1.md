# BF1. One member stops a section with old disks for good, and nobody names it

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Three of seven come back with old disks. One other member answers every probe and lets itself be copied, but sends no ballot. The section stayed sealed, and every `status` said that it waited for nobody, so no operator could end the wait.

**Cause.** A member that has forgotten votes only once all the others have left a round, but it named only those that were down or claimed a later round.

**Fix.** It also names those that have not left that round, or that show a polka and keep back its value. `--without` then works.

**Test.** `TestAMemberThatKeepsOldDisksFromVotingIsNamed`.

**Cost.** None.
