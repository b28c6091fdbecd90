# WA68. `network revise` drafted a rival from an old network file

State: fixed.

**Found by.** [A review of the fixes](../review-of-fixes.md), by reading.

**How it showed.** Given the file from before the latest revision, `revise` drafted that revision's number again, and exited with 0. The offline keys would then have signed a rival.

**Cause.** The anchors' reports name their latest revision, and the draft ignored that.

**Fix.** `revise` exits with 7 if an anchor shows a signed successor of its file. A bare claim is not enough, or a stolen anchor could stop its own removal. With `--stamps` nothing can be shown, so it takes a threshold of claims.

**Test.** `TestScripts/revise` and `TestOneAnchorsWordDoesNotStopADraft`.

**Cost.** One more call, to an anchor that is ahead.

**What is left.** A file none of whose anchors answers cannot be told to be old.

**Attacked.** An independent test found that `revise --stamps` still drafted a rival if two of four anchors had been down. The saved reports now carry the newest network file that an anchor has shown, and only that decides.
`TestASavedSuccessorStopsADraftHoweverFewAnchorsReport` replaces the check that a threshold of claims stops a draft. Nobody else has tried that change.
