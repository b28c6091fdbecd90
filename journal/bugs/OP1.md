# OP1. One store from when the network had two members lost mail with a receipt, and forked the network

State: fixed.

**Found by.** A tester of the operator's tools, on real processes, six times in six.

**How it showed.** A founder is joined by a second node, and its `store/` is copied. The network grows to 25, and the second leaves and drops its store. Within six hours the founder's copy is put back, and the second comes again as a newcomer.
The two served under the old key, called a mailbox empty, gave a receipt for a message that was then lost, and signed a second successor.

**Cause.** A member catches up with the roster that its store names, and takes old disks to be a minority of that. One disk is no minority of two. The fix of [DS2](DS2.md) covered only a roster of one.

**Fix.** Every node that has been a member while the network was smaller than a section keeps a generation beside its key (`membership/alone.go`). With a store from under an earlier key of that time it knows that it has forgotten.
The file is now written after the store's sync. If it could be ahead, a power cut would make all members take their stores for old ones.

**Test.** `TestAStoreFromWhenTheNetworkHadTwoMembersCatchesUp`, `TestAFewMembersThatAllRestartGoOnWithTheirOwnStores`, and a planted bug. The tester's three variants now read all their mail, and see no fork.

**Cost.** While a network has under 20 members, each syncs one more small file at a handover, and afterwards once in each run. If most of such a network are restored on purpose from an earlier key, they wait for `--without`, where they went on by themselves.

**Attacked.** A tester attacked it on real processes. It held, and in 709 rounds of kills during handovers no store was wrongly doubted. Power cuts that lose the page cache were not tried.
