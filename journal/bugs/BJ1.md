# BJ1. An operator's old word, and a hostile third, let a later restart end a drain early

State: fixed. It came with the fix of DX1.

**Found by.** Someone who was attacking other fixes.

**How it showed.** An operator starts one node of seven with `--without` for two that are away, which is true. They come back, and later sign a receipt with two hostile members and one that is then restored from a snapshot.
The hostile name the two as well. That makes over a third, so the restored member did not wait for them, and five of seven said that the mailbox was empty.

**Cause.** A node passed its operator's word on for as long as its key lasted, though the word speaks only of the moment at which it is given.

**Fix.** `Compare` says how long the asker has waited, as a sum of pauses that no jump of its clock can lengthen. A member passes on only a word that was given since.

**Test.** `TestAnOperatorsWordExcusesNobodyAtALaterRestart` and `TestMembersThatWaitTakeTheWordOfOverAThird`.

**Cost.** A few bytes in `Compare`. A member that starts after the others' operators have spoken, or at the same moment, needs its own operator's word.

**Attacked.** By reading only. A `Compare` that is delayed or held back understates the wait, which is the safe side, and a liar's own `Waited` gets a word only for itself. A node that starts afresh when its clock is put right dates its operator's word anew, but passes it on only if it was still unsure then. No way was found to use that.
