# RB1. A section that has lost the state of its latest key stops

State: open. It takes the place of the fork in [DK1](DK1.md).

**Found by.** The developer who had a restarted section ask its neighbours for its latest key.

**How it showed.** All four members of a section are put back to before a handover. They learn the later key from a neighbour, and are `catching-up` for good. Mail for them waits in its senders' sections.
Before, they forked the key within a second, and eight hours later no mail from outside had reached them either.

**Cause.** A key's link names its root, and a member must hold that root before it signs. No disk has it.

**Fix.** None heals it by itself. On its operator's word a member could start the later key from the root of the key before. But the table, the weighing of evidence and the precopy all read the key's own root, and every member must choose the same stand-in.

[Mail that sources retain](../restored-sections.md) does not reach it either. That gives back letters, and not the root that the link names.

**Test.** `TestASectionThatHasLostItsLatestRootTakesMailAgain`, which is expected to fail.

**Cure by order.** [A rescue](../rescue.md) ends it for all sections at once. The bug stays open because that takes people.

**Known issue.** If every disk of a section is restored from before its last handover, and its neighbours know the later key, the section stops until a disk with that key's state returns, or until that key has expired and the anchors' operators have run `lanternet rescue`. That does not help if the disks are from before a split or a merge.
