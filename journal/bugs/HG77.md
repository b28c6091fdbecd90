# HG77. Members with stalled disks counted as up, so their section stopped unseen

State: fixed. The fix of [HG50](HG50.md) caused it.

**Found by.** An independent test of the operator's tools, on real processes, in every run.

**How it showed.** The syncs of one member of five hung, and it was never evicted. When a second's hung there were no receipts, yet `status`, `/readyz`, `doctor` and `rescue --dry-run` all said that the section was healthy.

**Cause.** Probes and their answers wait for no sync, and nothing watched a sync that was under way. Before, a stall had frozen the whole node.

**Fix.** Once a sync has taken 15 s more than twice the one before, the node acts as down. It sends nothing, and refuses every call but `Status`, which says why. So it is evicted, and a survey finds it absent.
A fixed bound would silence disks that are [always slow](HG61.md), and to answer probes only after a sync would too.

**Test.** `TestANodeActsAsDownWhileItsDiskIsStalled`. On real processes the first member was gone within 120 s, and mail went on beside the second.

**Cost.** A lock in each turn and two in each sync, and a field in the status.
