# BJ5. A section's first start waits for more founders than a quorum

State: open. It is part of the price of DX1.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Five founders of seven start for the first time, and two never do. Ten minutes later the five still wait, and name the two. In a section of 25 it takes five that stay away.

**Cause.** A founder's directory may be a copy from before its first start, so a first start is treated as a restart.
The simulator does not show this: it sets `core.Config.Intact` for the nodes that it has just made, which the daemon never does. Without it, its tests whose attackers are silent from the first instant fail, and they pass again if the founders get three seconds first. The tests of `internal/protocol/core` and those on real processes start as the daemon does.

**No fix is possible** that keeps DX1 fixed. Three founders that start afresh from their founding directories, beside two that start for the first time, have the same disks and get the same messages as these five, while the two that are cut off hold mail with a receipt (`TestFoundersThatStartAfreshBesideLateOnesGiveNoWrongAnswer`).

Founding cannot say truthfully that a disk is new. Whatever it writes is in each copy that is taken before the first start, and the start's wiping it out does not reach those. A file's inode shows a copy, but not a snapshot, and the founding's date does not help, since that test takes seconds.
Only the operator can know that a start is the first, and `--without` is how they say so.

**Challenged** on paper, by someone who had not written that. The neighbours that now [expose a restore](../restored-sections.md) do not exist at a founding. Anchors could keep the founders' counters in their place, but they are usually founders themselves, and can be among the three or the two. The argument stands.

**Test.** `TestASectionIsFoundedBesideASilentThird`, which is expected to fail.

**Cure by order.** [A rescue](../rescue.md) ends it for all sections at once. The bug stays open because that takes people.

**Known issue.** A new network's section of 25 begins only once 21 of its founders are up, so five that are absent or hostile keep it waiting until the others are started with `--without`, or the anchors' operators run `lanternet rescue`. `status` names them, and nothing is lost.
