# HG76. One member's objection has a round about a gap or a closed stream proposed again without end

State: fixed.

**Found by.** The tests for the fix of [RB9](RB9.md).

**How it showed.** A source was asked for its word that lost mail had had a receipt. A member objected sooner than a quorum could vote. The coordinator proposed the round again at once, and so for ever. The mail behind the gap did not arrive.
That takes one near member that is hostile or behind, or a word that no quorum can give. By reading, the same held for the claim that a stream is closed.

**Cause.** After an objection the coordinator looks whether its own outbox still holds the position, and otherwise starts again without that claim. These two claims name no message, so no outbox holds them, but they were not left out.

**Fix.** Only a claim about an outbox's own messages can be refuted so. An objection to any other counts as one vote against it.

**Test.** `TestOneObjectorKeepsNoMailBehindAGap`, in `internal/protocol/core`.

**Cost.** None.
