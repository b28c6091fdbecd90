# OU3. A member with an empty disk joins another section, and its own stops for good

State: fixed. The same bug is DI4, HA9 and PR1.

**Found by.** The review of 273faac.

**How it showed.** Nine of 25 delete `store/`, at once or in turn, as the operators' guide advised. All 25 machines stay up, and the section never has a quorum again.

**Cause.** A node's address was only in its store, so it drew a new one, while its old section had too few members left to evict it.

**Fix.** The address is also kept in a file beside the key. A node that has only its key goes to the section of a member that probes it, if that member's key gives it a seat. One that was admitted elsewhere first goes back once its old section has failed to evict it (`calledBack`).

**Test.** `TestAWipedMemberGoesBackToItsSeat`, `TestWipedMembersThatWereAdmittedElsewhereComeBack` and `TestASectionGoesOnWhenAMinorityComesBackWithEmptyDisks` in `internal/protocol/core`; `TestMembersWithEmptyDisksReturnToASectionThatNeedsThem` in the simulator; the recorder's `TestASectionGoesOnWhenAMinorityComesBackWithEmptyStores`; and the outside checker's `stray` and `in-turn`.

**Cost.** One more file. A node that has lost both that file and its endpoint cannot be called back.

**Attacked.** A former fellow could not call an evicted member, wiped or not, back to the live key that once seated it, since the member fetched the newer one. Strays could stop a section (BF4, BF5).
