# PL1. Mail in doubt that its source can neither confirm nor deny keeps a mailbox's drains from ending

State: fixed. A cost of [EX3](EX3.md)'s fix. Genuine mail that its source has only forgotten now comes back ([DB6](DB6.md)).

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A sender closed its stream by signing two messages for one number. One member of the recipient's section certified one of them with an expired key. After the handover nobody served it, but nobody said that the mailbox was drained either.

**Cause.** Only a rival denies such mail, and the sender's next message is one only if the stream is still in use. A source that lacks the mail may have forgotten it, through old disks or because the stream is forked. By reading, a denial also removes nothing that the recipient has acknowledged, and a source that is down for good gives no answer at all.

**Fix.** The answer need not be yes or no. A member names the streams that it withholds, and the drain ends as complete but for those ([the journal](../judge.md)). Other senders' ranked streams no longer wait for it. `recv --drain` names the senders, and exits with 6.

**Before that fix.** None is known that gives no wrong answer. Take the disks of the test. In one history the holder forged the certificate. In another it is honest, the mail has a receipt from signers who are hostile or have old disks, and the source dropped it at the fork before that receipt had reached it. The disks are the same in both. To end the drain is false in the second, and to serve the mail is in the first, where a reader may have had its rival. So the section waits, and a salvage reads the mail.

**Tries that failed.** A quorum's word that it lacks the mail counted as a denial, and later its word that the stream is forked. Each ended the drains that it was meant for, the second in this bug's test, and each drops the mail of the second history. If every member handed hearsay back to the source, the drains of a stream that is not forked would end, but a forger can fork a stream of its own.

**Test.** `TestForgedMailOfAForkedStreamHoldsUpNoDrain` in `internal/protocol/core`, those of `client/withheld_test.go` and their likes in TypeScript, and `TestADrainNamesWhatIsWithheld` in `model`.

**Cost.** Such a drain first waits its 30 s, since the source may yet answer. The named sender's later streams wait, or come as unchecked in a drain. With over 1,024 such streams in one mailbox, a drain ends as merely incomplete, as before.
