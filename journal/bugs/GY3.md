# GY3. With over 73,000 answers in the mailbox, each new wait restarted the others

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** A program with 85,000 old replies made four calls a second. In a minute none of 240 waits returned.

**Cause.** A wait for an answer that the onlooker might have passed had it begin again at the mailbox's start. Once it had forgotten 65,536, that was true of every answer.

**Fix.** The following onlooker never goes back. A second one drains for what it has passed. Each knows 2^20 keys, and beyond that still serves the waits that it had before. See [the decision](../waits-for-answers.md).

**Test.** `TestAFullMailboxHidesNoAnswerFromAWait`, `TestAWaitForAPassedReplyThatHasGoneGetsTheNext`, and TypeScript's "waits for passed answers hold up no other".

**Cost.** A wait that goes back opens a second reading.
