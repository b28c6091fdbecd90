# LD13. A node's own advice deleted an anchor's key, and `doctor` then passed it

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A founder that was started too soon said to remove all but `node.key`. That took `anchor.key` too. No client could start, and `doctor` passed every check.

**Cause.** The advice was older than the anchors' own keys, and `doctor` looked only at `node.key`.

**Fix.** The advice spares both keys. `doctor` fails a node that the network file names as an anchor, unless it has that anchor's key.

**Test.** `TestAnAnchorWithoutItsSigningKeyFails`, and `TestScripts/found`, in `cmd/lanternet`.

**Cost.** None.

**Attacked.** A tester attacked it on real processes, and it held.

**Test checked.** The first fails without the check in `doctor`. The advice had no test, so the second now demands it, and fails with the old words.
