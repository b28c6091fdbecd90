# OV3. A network of 500 machines collapsed before any fault, and never recovered

State: open.

**Found by.** [A run of the stand-in](../the-climb.md).

**How it showed.** Half of the mail had no receipt, 58,744 mailboxes could not be read, and 4,141 accepted messages had not arrived when the run ended. So it did not show that mail was safe. A later run on slow machines had 424 late receipts and 213 missing. Two others passed.

**Cause.** Unknown. A storm of censuses is suspected.

**Fix.** [Late mail now counts as load](../late-mail-on-crowded-machines.md). Nothing shows that this cures it.

**Test.** `workloads/healing-storm.json` on 256 simulated machines, by hand.
