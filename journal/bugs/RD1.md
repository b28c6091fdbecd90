# RD1. A letter tells of missed mail that is then read

State: fixed.

**Found by.** The random test of [WA53](WA53.md).

**How it showed.** The letters that a reader had, and those that their `Missed` told of, added up to more than was sent in 84 of 100 histories with discards.

**Cause.** A question about a sender's new stream counts all of that sender's mail that has left the mailbox. The reader went on yielding its other streams by the answer to an earlier question.

**Fix.** A stream is skipped as far as the latest answer says. If a sender's count grows while streams of that sender were not asked about, the reading starts over, in Go and in TypeScript. All 400 histories then added up.

**Test.** `TestNoLetterIsBothHadAndMissed`, in `client`, and "parked mail that a later question counts as missed is not handed out", in TypeScript.

**Cost.** Beside a second reader that acknowledges the same mail, a reading fetches some letters twice.
