# A review of guesses, leaps and changed tests

A model that wrote none of the code read [guesses](guesses.md) and [leaps](leaps.md) for ways to break a promise, and compared every changed test with that of 252d2197. It worked by reading and with scripted attacks. It ran no campaign of seeds, and no load.

## Guesses

Each of these has a test that fails without its fix.

| Attack | Effect | Test |
|---|---|---|
| A liar puts a true lift on another number or stream ([GU1](bugs/GU1.md)) | Mail out of order | `TestMisplacedLift` |
| A liar keeps the destination's word that all is read, from before accepted mail arrived | A first guess passes that mail | `TestAFirstGuessIsNotClearedBeforeAcceptedMailIsRead` |
| `Repeat` lifts the message after a lifted one | The earlier guess is read bare | `TestARepeatDisplacesNoLift` |
| A lifted message goes into a sequel | It is read with its guess | `TestALiftReachesASequel` |
| An item has a clearance under a known key, and a receipt under an unknown one | The voter's stack overflows, which ends the process | `TestAClearanceDoesNotStandForTheKeyThatIsMissing` |
| A node replays an old claim ([GU2](bugs/GU2.md)) | No raised lift is ever made | `TestAnOldClaimEndsNoQuestionAboutALift` |
| A first guess is abandoned beside another, or beside closed streams ([GU3](bugs/GU3.md)) | It stays for good | `TestAbandonedFirstGuessesLeaveTheirOutboxes` |
| A question about closing reads as a claim of absence ([GU4](bugs/GU4.md)) | Streams are forgotten early | `TestAClaimOfAbsenceIsNoQuestionAboutClosing` |

`model/guess_test.go` could show none of them. It takes a lift's number as true, and has no repeats, sequels, encodings or second kind of claim.

These held, by reading: a restarted member's signature on an absence (a reader's round has another digest), over eight pending streams (every guess is then refused), messages that move to a new stream (they ask), and an announcement in a sibling's box (a member that holds the guess stores it there).

### A wrong turn

A reader that takes a lift only for the message with that hash looks safer, and was built first. It is worse. If two clones lift rivals at one number, a box keeps the higher lift, and the true message would then be read bare. By number it is read with the rival's rank, which has been announced too.

### What is left

The review argued three more, each of which needs clocks that disagree. Tests have since shown all three.

| Attack | State | Test |
|---|---|---|
| Mail waits behind a guess from before a refounding, which voters pass unchecked ([GU5](bugs/GU5.md)) | Fixed | `TestAnOldGuessVouchesForNoLaterMail` |
| After a destination's rollback, a liar serves a lifted message's guess in a sequel ([GU6](bugs/GU6.md)) | Fixed | `TestASequelsReaderTakesNoBareGuess` |
| A liar puts the unannounced lift of a clone's rival on the true message ([GU7](bugs/GU7.md)) | Fixed | `TestTheRivalOfACloneMovesNoMail` |

## Leaps

Nothing false was accepted. `chain/leap_attack_test.go` has the attacks.

| The attacker has | Outcome |
|---|---|
| Every old secret, a trail for any key, one anchor of three, and every honest root, live or expired. It splices keys, links, paths, pasts, dates and signers, 4,000 times a run, for a leap and for a walk. | Only real keys and links are taken. |
| Retired anchors, or one anchor from each of two revisions | No leap, unless the overlap still runs |
| Most anchors and old secrets, with the real key's trail, a renamed one, one under expired keys, or the false key's own vouch | No leap |

Those run on a verifier alone. The simulator's `TestFalseLeapsMisleadNoStaleSection` has whole nodes.

[security.md](../docs/security.md#leaps) differed from the verifier in four places, and now does not. The 32 links are the prover's rule. The anchors must be of one revision. A root also counts for 5 minutes before its date. A first link that contradicts an accepted one ends the leap.

## Changed tests

| Tests | Verdict |
|---|---|
| Stranded mail ([KN5](bugs/KN5.md)) | That it leaves without a rescue is given up, and the changelog says so. The 30 s had gone too, and mail had six minutes. **Restored:** 30 s from the order. |
| `TestTheWorkForAMessage` | Its bound on the start still allowed for the opening question. **Tightened** from 116,000 frames to 62,300. |
| `TestALostCallIsMadeGood` | Three round trips are the least if a call is lost. It **now checks** that one was. |
| Questions about ranks in `clientcore`, and the sample frames in `peer` | They failed or never ended, once an idle stream guessed. **Mended** with the same demands: their messages are held, and the sample lift is a valid one. |
| Parked mail that is discarded ([WA53](bugs/WA53.md)) | As strict about order, and it now counts what is missed. But `client` and `clientcore` pass `-short` without `foremost`, the fix of [WA45](bugs/WA45.md), since the reader starts over first. A second script did not reach it either, so it may be needless in Go. |
| Wrong clocks, held messages and the ranks 50 and 100 | As strict. An honest member that hid an announcement would be a third liar. |
| `restoreClosed` | As strict. The receipt that it allows is true, and it now checks every honest member's refusal. |
| Rollbacks, in Go and TypeScript | Stricter: mail that was in doubt must arrive, and mail that a node has seen is still in doubt. |
| `flow.test.ts` | The call that brought the receipt may stay open for 100 ms. All others must still end at once. |
| Tests that now say `walking` | They keep their demands on a walk. |
| WA16, WA43, WA56, GS1, GS2, LO74, KN7, KN8, KN10, KN13 and RV4 | Each expected failure has a check of the safe answer. |
| WA54, GS3, HG117 and WA79 | The expected failure is now a demand. |
| `TestAHolderWithoutASeatHandsAllBack` | It looks for its open bug at up to twelve moments. The mail must arrive at each that it tries. |
| The gateway's other tests, the mutants and the lab | Names and files have moved. Two mutants went with the neighbour's certificate. |
| The check of new links ([SF1](bugs/SF1.md)) | As strict while a node keeps its disk, or both disks have the link. It now misses a link that the asker had, if the asker is both wiped and restored before the answer. |
| The check of a twinned anchor ([HG121](bugs/HG121.md)) | As strict for every honest node. It is looser for the original of a twin that has kept up, as its file says. Both count as hostile. |
