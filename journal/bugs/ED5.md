# ED5. A stranger that takes all places for key searches stops accepted mail

State: fixed. Also K29.

**Found by.** The review of 273faac.

**How it showed.** Receipts under made-up keys of 300 sections kept a section from learning its neighbour's new key, so that mail was never recorded. Eight hosts could likewise take all places for routed questions.

**Cause.** Both tables refused whoever came once they held 256.

**Fix.** Followed sections need no place. In both tables whoever has the most places loses one, and a host's first always finds room.

**Test.** `TestAStrangersSearchesLeaveRoomForANeighboursNewKey` and `TestEightHostsCannotTakeAllPlacesForRoutedQuestions`.

**Cost.** A search can be ended early, and is then asked for again.

**Attacked.** Strangers could have a search evicted that others had joined: see [BA9](BA9.md) and [BA10](BA10.md).
