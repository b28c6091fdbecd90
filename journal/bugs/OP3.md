# OP3. A member with an old or empty store said that it had left, on no word or a stale one

State: fixed. What is left is CH3.

**Found by.** A tester of the operator's tools, on real processes, six times in six.

**How it showed.** A member of three came back with a store from while it was knocking, got SIGTERM, and exited at once. It still had its seat, so the other two stopped. Another had an empty store, and went on the word of an anchor that had lost its own.

**Cause.** Only a node that knew that it had forgotten asked whether it was listed, and it took any census for an answer.

**Fix.** A leaver that had an address in an earlier run, and has not caught up since, goes only once over a third of the members at its address say that the key which does not list it is the present one (`mayBeListed` in `membership/leave.go`).
Its store may also be from another section's address, so it first gives its fellows 15 s to call it back, as one with an empty store does.

**Test.** `TestAMemberWithAStoreFromWhileItKnockedGivesNotice`, `TestAWipedMemberDoesNotLeaveOnTheWordOfAnother`, `TestAMemberWithAStoreFromAnotherSectionGivesNotice`, and a planted bug.

**Cost.** Such a node does not obey SIGTERM while that section is out of reach or has stopped, nor within a minute of its start if it has no seat. SIGINT stops it at once.

**Attacked.** A tester found, on real processes, that the first fix left out the store from another section. In that run five of five now hand over.
