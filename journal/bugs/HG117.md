# HG117. A gateway that restarts during an outage gives none of its receipts until that ends

State: open.

**Found by.** An independent test of the fix of [WA56](WA56.md), on real processes. 626e01b6 waits too.

**How it showed.** A key had had 200. The section went down, and the gateway was restarted. A GET of the key gave 503. Its receipt file and a repeated POST had no answer in 60 s. All worked once the section was back.

**Cause.** A delivery is told only once the key log has it, and the journal does not record that the log has.

**Fix.** None has been tried. The journal's records would need that mark, in a new format.

**Test.** `TestAGatewayThatRestartsInAnOutageGivesItsReceipts`.
