# BJ6. A silent third and one ordinary restart stop a section until an operator speaks

State: open. It is part of the price of DX1.

**Found by.** Someone who was attacking other fixes.

**How it showed.** Two of seven fall silent, and before they are evicted one honest member restarts with the disk that it had. Five honest members are up, which is a quorum, but ten minutes later the one still waits for the two, and without it nobody can be evicted.
A hostile third can choose that moment, since it sees the restart. Of 25 it takes eight silent and one restart, seven and two, six and three, or five and four. Since [DK2](DK2.md) was fixed, a restart counts until the section has a new key, which takes some seconds longer, and liars that answer falsely do as well as silent ones.
Unless its size is one more than a multiple of three, it takes two restarts to stop a section that has a quorum up. The rest go on serving readers ([QU1](QU1.md)), unless the key is sealed: a handover was under way, a member failed after it had asked for the seal, or liars asked for it and then cast no ballot.

**Cause.** The member cannot tell its disk from a snapshot, nor a hostile third that is silent from an honest one that is cut off while the hostile deny a receipt.

**No fix is possible** that keeps DX1 fixed. The member has the same disk and gets the same messages as in `TestAHostileThirdAndAFreshSnapshotGiveNoWrongAnswer`, where to go on is to deny mail that has a receipt.

Nor does it help to go on and abstain: five honest members of seven are a quorum only with the one that is in doubt.

**With lost disks, one dead member is enough.** An independent test on real processes stopped a section of 25 with one dead and eight empty disks, also under 626e01b6. A member that knows of its rollback helps to close the key only after it has heard all the others.
The argument above does not cover that. The rule allows for a hostile third beside any number of rollbacks, where the assumptions bound both together by a minority. So it could perhaps spare four of 25. That needs a search of the models first, and has not been tried.

`workloads/brink.json` reaches that state with no hostile node: five die, and five more return with old disks [before any eviction is due](../stops-at-the-limits.md#1-the-eviction-cannot-come-in-time).

**Test.** `TestASectionOutlivesASilentThirdAndOneRestart` and `TestASectionOutlivesOneDeathAndAThirdOfItsDisks` are expected to fail.

**Cure by order.** [A rescue](../rescue.md) ends it for all sections at once. The bug stays open because that takes people.

**Known issue.** If five or more of 25 are dead or hostile, and they and those that restart before the next handover are over a third, the section gives no receipts though a quorum is up, until enough return or the restarted are started with `--without`, or the anchors' operators run `lanternet rescue`. One dead member is enough if it and those that return with old or empty disks are over a third. One that returns by a restart counts as restarted. If the section is in a handover then, which hostile members can arrange, its mail cannot be read meanwhile either. Likewise no tickets are issued if one anchor of four is silent when another restarts by itself. `status` names them, and nothing is lost.
