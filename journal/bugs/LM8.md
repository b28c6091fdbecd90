# LM8. After a key has expired, hostile members and old disks together can put a rival in the place of delivered mail

State: open. It was left by [HN2](HN2.md).

**Found by.** A review of what the files of fixed bugs admit, by reading.

**How it showed.** A sender has signed two messages for one position, and one has had its receipt. A hostile member certifies the other with an expired key. That wins at a handover if every signer of the receipt who is heard is hostile, or has come back with an old disk.

**Cause.** No evidence for the true message is then at hand.

**Fix.** [None is possible](../impossible.md#every-witness-has-forgotten) while a section is revived without all its members. The rival is hearsay, which nobody serves until its source has confirmed it ([EX3](EX3.md)).

**Not yet tried,** though it may cure the usual case. A source that remembers the delivered message should deny the rival, report the loss, and take a returning signer's copy.

**Test.** `TestAHandoverTakesNoMailUnderAnExpiredKey` and `TestMailInDoubtWaitsForItsSource`, in `internal/protocol/core`.
