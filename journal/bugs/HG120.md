# HG120. After a merge a member can hold a third copy of some mail until its next sweep

State: open.

**Found by.** A campaign of the simulator, at seed 702188.

**How it showed.** "n28 has 1110 KiB on disk beyond what honest mail and links account for", at 388 s. The bound is 1 MiB beyond two copies of all mail. The run has a flood of 18 messages of 64 KiB, and a merge at 34 s.

**Cause.** A dump of the disks showed about 1.2 MB in each of three tables: `kv.Bodies`, `kv.Retained` and `kv.Kept`. Mail that another section has receipted goes to the retained log. If a tree may name it, `Bodies.keep` also sets it aside until a sweep. The merge then brings the recipient's inbox, with the same mail, to the same disk.

Sweeps are about five minutes apart. A trace showed that n28 had made none, and nor had the two other nodes that had a third copy. A member that had swept, n29, had two copies. The clocks of all three had been set back, by 30 to 127 s; whether that put their sweeps off was not checked. Nor was the run continued to see their sweeps free the room.

**Known issue.** After a merge a member can hold three copies of mail that went from one half to the other, until its next sweep. That costs only disk.

**Test.** `TestAMergeLeavesNoThirdCopyOfMail`, which is expected to fail. Its script holds 2 MiB in outboxes through a handover, lets that be delivered, and merges the two sections. It replaced a replay of the seed, from which a change to the protocol had hidden the bug.

**Tries.** None. One way is to store a released body once for both the log and the trees. Another is to sweep when a merge has ended.
