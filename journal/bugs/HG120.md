# HG120. A member can hold a third copy of some mail until its next sweep

State: open.

**Found by.** A campaign of the simulator, at seed 702188.

**How it showed.** "n28 has 1110 KiB on disk beyond what honest mail and links account for", at 388 s. The bound is 1 MiB beyond two copies of all mail. The run has a flood of 18 messages of 64 KiB, and a merge at 34 s.

**Cause.** A dump of the disks showed about 1.2 MB in each of three tables: `kv.Bodies`, `kv.Retained` and `kv.Kept`. Mail that another section has receipted goes to the retained log. If a tree may name it, `Bodies.keep` also sets it aside until a sweep. The merge then brings the recipient's inbox, with the same mail, to the same disk.

Sweeps are about five minutes apart. A trace showed that n28 had made none, and nor had the two other nodes that had a third copy. A member that had swept, n29, had two copies. The clocks of all three had been set back, by 30 to 127 s; whether that put their sweeps off was not checked. Nor was the run continued to see their sweeps free the room.

**Known issue.** A member can hold three copies of mail between two addresses of its own section, until its next sweep. That costs only disk.

**Without a merge.** Seed 410386 at 16816792 has one section, whose key lasted 97 s amid outages, and a flood of 270 KB. A member held 1,154 KiB beyond the bound's two copies. It had about 400 KB in each of `kv.Bodies` and `kv.Kept`, and had made no sweep. `kv.Entries` and `kv.Nodes` had 865 KB, we think for the streams of six hostile members. Without a third copy it would have been within the bound.

**Test.** `TestAMergeLeavesNoThirdCopyOfMail`, which is expected to fail. Its script holds 2 MiB in outboxes through a handover, lets that be delivered, and merges the two sections. It replaced a replay of the seed, from which a change to the protocol had hidden the bug.

**Tries.** None. One way is to store a released body once for both the log and the trees. Another is to sweep when a merge has ended.
