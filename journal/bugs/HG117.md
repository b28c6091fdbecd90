# HG117. A gateway that restarts during an outage gives none of its receipts until that ends

State: fixed.

**Found by.** An independent test of the fix of [WA56](WA56.md), on real processes. 626e01b6 waits too.

**How it showed.** A key had had 200. The section went down, and the gateway was restarted. A GET of the key gave 503. Its receipt file and a repeated POST had no answer in 60 s. All worked once the section was back.

**Cause.** A delivery is told only once the key log has it, and the journal does not record that the log has.

**Fix.** Format 8 of the journal notes the keys whose receipts the log has had. A gateway that has not read its log waits 5 s for that, and then gives those receipts, as a running one does ([WA56](WA56.md)).
No caller waits for the note. So a key whose 200 came just before a kill can lack it, as do those of an earlier format until the log has been read once. They wait for the log, as before.

**Test.** `TestAGatewayThatRestartsInAnOutageGivesItsReceipts`. It once demanded a 200 for a delivery that the log had never had, which a copy could deny. It now demands 503 for that, and 200 if the log has had it.

**Cost.** At most ten more commits a second, and a small record for each key.
