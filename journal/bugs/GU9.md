# GU9. A hostile member may put a repeated letter after later mail, if its signer's clock is fast

State: fixed.

**Found by.** Reasoning about the fix of [GU8](GU8.md). By that reading 252d2197 has it too.

**How it showed.** A client whose clock was a minute ahead showed a letter to one member, and was lost. Another repeated the letter, and a third then sent its own. The member served the first signature, and the reader took the third's letter first.

**Cause.** Two copies of a sender ranked one message, and only a liar knew the higher rank. Later mail could then be ranked between the two. That had four ways, and the last three need only a restored backup.

| The higher rank | Fix |
|---|---|
| The letter's first, which a repeat did not know | `Original.Rank` gives it, and a gateway's claim carries it, in key log 6. The repeat goes above it. Without it, the repeat goes five minutes ahead of its clock, which is as far as an honest one can be. |
| One that follows a liar's word. Any rank that the sender has signed, for any recipient, passes for a member's highest. | It is announced first, as a lift is. |
| One from a fast clock's hour ago, for a recipient that has had no mail since | It is announced too. A recipient's first mail has no outbox to announce in, so all later mail takes half an hour ago. |
| That of a file's later part, which is signed as it leaves | Readers take a file by its first part's rank. They know the others by their salt. |

**Fix.** The table has it. No node changes, and no message or timer is added.

**Cost.** A claim has 8 more bytes. A message that asks for its rank takes one more question if the members differ, and two more if its recipient has had nothing for half an hour. Guesses and checked ranks cost what they did.

**Tries.** These were worked through on paper.

| Try | Verdict |
|---|---|
| A reader takes a lifted message with exactly its lift's rank | It needs no new field, but a stream has one lift. A second repeat would be open to the liar. |
| A reader asks a quorum for a letter's rank | No hash covers a rank, so a lying coordinator can give the whole destination the high one. |
| Every repeat goes five minutes ahead | It rests on clocks, and each repeat fails the other copies' checks. It is only the fallback. |
| The salt carries the time | A file's encryption is seeded from the salt. |
| A file's later parts have no rank | Their checks also ask about rollbacks, and stored files have ranks. |

**What is left.** A repeat without `Rank` relies on the letter's rank being at most five minutes ahead. After [a restore](KN7.md) that has taken a pair's outboxes, a rank from the clock cannot be announced.

**Test.** `model/copies_test.go` finds the first three ways, and none with the fixes. `model/followers_test.go` could not, since its section learns each guess as it certifies. `TestARepeatedLetterIsReadBeforeLaterMail` in `internal/lab/sim` has real nodes. `TestARepeatGoesAboveTheRankThatALiarHasKept`, `TestARankThatWasAskedForIsBelowLaterMail` and `TestAFileIsReadByTheRankOfItsFirstPart` are in `client`, and TypeScript's `order.test.ts` has the last two.
