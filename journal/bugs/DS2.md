# DS2. A founder with a store from when it was alone loses mail with a receipt, and forks the network

State: fixed. What is left is DS3.

**Found by.** A tester of the protocol's promises, on real processes.

**How it showed.** A network is started by one founder, and grows to 25. The founder's `store/` is put back to a copy from when it was alone. It is ready at once, calls a mailbox empty, and gives a receipt for a message that is gone two seconds later.
If the copy's key is due for renewal, it signs a second successor 3 ms after its start.

**Cause.** A member catches up with the roster that its store names. A roster of one has nobody else, so the wait was over before it began.

**Fix.** A node that has ever been a key's only member keeps the latest generation that it has reached in a file beside its key (`membership/alone.go`). If its store is alone under an earlier key, it knows that it has forgotten, and does just what it does with an empty one.
A store that has that key's decision goes on, since it can sign no other. [OP1](OP1.md) has since widened this to all networks that are smaller than a section.

**Test.** `TestAFounderWithAStoreFromWhenItWasAloneCatchesUp`, `TestALoneMemberGoesOnWithItsOwnStoreOrOnItsOperatorsWord`, `TestALoneMemberThatLosesOnlyItsLastLinkGoesOn`, the script `wiped`, and a planted bug. The tester's two runs now read both messages, and see no fork.

**Cost.** Such a node syncs one more small file at each handover. If it comes back so after it has been evicted, and knows no other anchor, it needs `--seed`.

**Attacked.** A tester attacked it on real processes, and it held in nine variants, and through 500 kills of a lone founder.
