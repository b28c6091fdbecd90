# GU8. A letter that a program repeats can be read too early, if its signer still sends without `Config.Hold`

State: fixed.

**Found by.** Reasoning about [followers' guesses](../followers.md), before any release. 252d2197 had no guesses, and asked no such thing of those who call `Original.Repeat`.

**How it showed.** A hostile member kept a client's guesses, and another client repeated its first letter. A third, with a faster clock, then had a receipt. The first client sent a second letter, which was repeated too. The member served that letter's guess, and a reader took it before the third client's.
One repeat is enough if the signer has woken from a snapshot that was taken before its own lift.

**Cause.** A repeat does not know the rank that its letter had, so it makes a lift. A stream has only one, so a repeat behind it took an odd rank. Voters pass that unchecked, and no claim says that the letter needs it. A guess that was signed after the lift could thus be served in its place.

**Fix.** Such a repeat is signed as raised, above the stream's lift. Voters refuse that as they do any guess that a lift has left out, until the recipient has read the sender's other streams. No node changes, and no message or timer is added.

The odd rank stays where no guess matters: for a file's later parts, which are read behind its first, and with `Original.Held`, which gateways set. That flag replaces the demand for `Config.Hold`, and to forget it costs only time.

**Cost.** Without `Held`, each repeat behind a lift waits for that reading, and then for a member's turn. With nothing unread that took 5.7 s in a simulated section of five. If the caller gives up, the outbox still delivers the letter once the rest is read.

**Tries.** Only the second was built.

| Try | Verdict |
|---|---|
| Refuse a repeat behind a lift | The first repeat makes the lift, so no program could repeat two letters. |
| Voters also pass it while the lift is above all other streams | A first message's announcement is stored in another stream's outbox, so the lift never was above that. Without the margin it is unsafe: two lifts can tie, and a restored message can bear a rank just above the lift while its outbox keeps a lower one. |
| Sign the repeat as a guess just below the lift | Voters may pass the signer's higher guess, and a liar then serves the repeat's. |
| A second lift | Claims carry one, so it displaces the first. |
| A bit of the salt says that the letter was held | It would make `Held` needless, but every client that guesses would have to keep to it. |

**Test.** `TestARepeatLetsNoGuessPass` in `client` has real clients and a real reader, among scripted members of which one is hostile. `TestARepeatBehindALift` in `internal/lab/sim` has real nodes, and the snapshot. `model/followers_test.go` finds the bug in 12 moves, and none with the fix.
`TestARepeatDisplacesNoLift` now sets `Held`, since its repeat would wait for the reader.
