# ST9. A section that has forgotten a reader's old mail tells it of too little missed mail

State: fixed.

**Found by.** The developer who had sections [close streams](../closing.md).

**How it showed.** A reader has had letters whose inboxes are then forgotten. A copy of it takes one more letter. The reader's count of missed mail is 0.

**Cause.** Members count the acknowledged letters of the heads that they hold, and the reader takes off all that it has ever had.

**Fix.** The handover that forgets inboxes adds their messages to the recipient's *tally*, which is one more inbox. So splits, merges, copying and the members' sum needed no change, and nor did the clients.
Only a recipient that takes room for good already gets one, or one with 64 boxes. A listed device and a gateway's key log both do. An identity that is used once leaves nothing behind.

**Options that lost.** To count only the streams since the horizon needs each reader to keep what it has told by epoch, and never tells of mail that was forgotten while the reader was away. A tally for each pair grows with every sender.

**Test.** `TestMissedMailIsCountedInASectionThatForgets`, `TestOnlyARecipientThatLastsGetsATally` and `TestNoUpdateWritesATally`.

**Cost.** 1 KiB for good, for each such recipient. The count for one sender, which was always "at least", still falls short: see [LM5](LM5.md).
