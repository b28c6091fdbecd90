# LO27. After `checkpoint` has chosen a branch, a member on the other sometimes stays out with its mail

State: open.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Four of five hosts were restored from backups, and forked the key. The fifth alone held a message with a receipt. `checkpoint` said "taken by 5 nodes", but the fifth stayed out, and drains exited with 0 without that message.

**Cause.** A node took the anchors' word against an expired key only for other sections. Three more things stood behind that. The holder offered mail only to a higher generation, the members took no offer under a key that they did not know, and the holder's archive refused the chosen branch's first link.

**Fix.** In part. A node whose own key has expired starts at a checkpoint for its rival, as it does for any section, and reports that. Running anchors sign for the live key that they hold, so this needs no operator unless the anchors are on the lost branch.
The node then offers its mail like any former member, with its line of keys, which shows the fork. A section that knows of a fork takes a few offers under unknown keys. That needs no trust, since it checks the mail's evidence. The archive gives up a link that led to a replaced key.
A node that holds a live rival refuses a checkpoint, so `checkpoint` no longer counts it.

The mail returns only once the holder's key has expired and the chosen branch has made a later key, within seven hours. No checkpoint replaces a live key. That drains lack the mail until then is [KN7](KN7.md).

**What remains.** The script still failed in 2 of 21 runs, with renewals every 25 s. In the one whose log was read, the holder took the chosen branch's fifth key, and then none of the next four. It kept its mail, which nobody could read. That is not traced. An independent test saw it in 3 of 12 runs with renewals every 20 s, and in none of 8 with 40 s.

**Test.** `TestAMemberOnTheLostBranchComesOverWithItsMail` has holders that are behind, level and ahead, seated and evicted, live and expired, and one that joined on the lost branch. `TestANodeWithALiveRivalRefusesACheckpoint`, and `TestOpenBugs/LO27` on real processes, which may fail in this one way.

**Cost.** Once a section knows of a fork, strangers can have each member copy eight offers at a time. They push out no former member's.
