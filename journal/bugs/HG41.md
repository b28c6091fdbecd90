# HG41. A rescue from an older backup stops half-way if most members have no store

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** A section of five lost its stores, and one member had a backup from before the last handover. The first order made the interim key, whose successor never came. Later orders did nothing.

**Cause.** Members with empty stores may hide a quorum (`doubtful.hideQuorum`), also under the interim key. An order that refounds excuses nobody. A sweep found three more stops where the restored members never hear of the later key. They ignored an order for it while their own was live. The survey called the section `silent` if its anchor had pruned the link, and `disputed` once the earlier key had expired.

**Fix.** Under an order, a member that has copied from all the others has caught up, whatever their disks. A member that is behind the order's key takes it once its own has expired. The survey also takes the link, and the word that it is real, from the neighbours.

**Test.** `TestOperatorsFollowTheManual/OnlyOneHasAnOldDisk`, and `TestOpenBugs/HG41` on real processes.

**Cost.** None.
