# HG90. After a power cut, just over a third of a section served no reader

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in every run. 626e01b6 has it too.

**How it showed.** Two of four members returned, and a drain printed nothing. Without the restart the same two served the mail.

**Cause.** A restarted member waited until it had copied over a third, and did not count itself.

**Fix.** It does. Those members still sign no receipt, and complete no drain.

**Test.** `TestJustOverAThirdServeReadersAfterAPowerCut`.

**Cost.** None.
