# BA9. A few strangers can end a search for a distant key that members need

State: fixed.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One host took all places, the last for a section about which a fellow then asked too. Ten more hosts asked about others, and the search ended with all that waited for it.

**Cause.** Since [ED5](ED5.md) a search can lose its place, but the place stayed with whoever had begun it. And enough hosts could displace even a member's only search.

**Fix.** Known nodes have 256 places apart from those of strangers. A search passes to whoever joins it, if that is a known node and its holder is not, or else has fewer places. It also passes on once its holder has stopped waiting.

**Test.** `TestStrangersCannotEndASearchThatAnotherHasJoined`, in `internal/protocol/core`.

**Cost.** A node may run 512 searches and not 256. [BA10](BA10.md) was what remained.
