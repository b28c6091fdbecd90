# HG80. A leave that a restart had cancelled still took the seat later

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in every run.

**How it showed.** In a network of four, `leave` exited with 7, and the node was restarted. When a newcomer joined, the node was released all the same, and was barred for 15 minutes. No mail was lost.

**Cause.** Only the leaver forgot its notice. The other members kept it.

**Fix.** They drop it when the leaver's rollback counter shows a new run, if their section can neither release it nor merge. Elsewhere a section acts on a notice at once, and must hold the node to it, or a member could force merges for nothing. The command's help now says so.

**Test.** `TestARestartCancelsALeaveThatWaitsForANewcomer`.

**Cost.** None.
