# HO13. Members on rival keys of one generation report no fork, and no tool revives their section

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Four of five hosts were restored from backups, and made a new key. The fifth returned with its intact disk before their next renewal. The section stopped, and nobody reported a fork. `rescue --dry-run` exited with 0, and later orders and checkpoints did nothing.

**Cause.** A node fetches only keys that are later than its own, so neither side saw the other's link. The holder then showed the four their rollback counters. They stopped signing, though their key was made after the restore, and waited for the holder's word under a key that it did not have.

**Fix.** A node that is greeted with a rival key sends its fellow its own line of keys, from which both get the evidence.
Proof of a rollback no longer counts once the node has come to a key that was made with a value from the node's present run. For members that are exposed all the same, the holder answers that it has nothing under their key. It does so only if it can never come to sign under that key.
So the branch with a quorum goes on, and the holder [comes over](LO27.md) when its key has expired.

**Test.** `TestAMemberOnTheLostBranchComesOverWithItsMail` demands a report from every node, and a receipt, within a minute of the holder's return. `TestOpenBugs/HO13` runs on real processes.

**Cost.** A member's `Ready` has 32 more bytes until one has been in a decided proposal.
