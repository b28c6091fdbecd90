# LE2. One member kept a reader from its confirmed mail

State: fixed. Also K32.

**Found by.** The review of 273faac.

**How it showed.** The reader had none of 50 messages with receipts after 2, 10 and 20 minutes, in a healthy section too.

**Cause.** 32 KB a second of an accomplice's mail kept a drain from asking any other member, any new letter put off a salvage, and a reader that follows was content with a third's answers.

**Fix.** In both clients a member that has served new letters for 10 s rests until a quorum have had their turns, and a reader that follows salvages unless a quorum answers.

**Test.** `TestAMemberCannotKeepAReaderToItself`, `TestAMemberCannotPutOffASalvage`, `TestAReaderThatFollowsSalvagesWhatFewHold`, and reader.test.ts.

**Cost.** A long drain changes its member every 10 s. Each hostile member can still take one such turn, or in TypeScript one visit of 30 s from a reader that follows. A reader that already follows when the quorum dies salvages only once its own subscription ends.

**Attacked.** 150 random readings by the Go client were run against the fake network, with several streams for each sender, slow applications, restarts of the reader, handovers, outages, and up to a third of members that were mute, slow or hid streams. No letter was lost, repeated or out of order, and no drain ended early. A member with an accomplice's endless mail was not among them, and the TypeScript client was only read.
