# OP8. `up` deleted a network and its mail if `nodes.json` was missing

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With that one file gone, `up` removed the nodes and the offline key without a word, and made a new network.

**Cause.** It took any local network without that file for one whose creation had been interrupted.

**Fix.** A file `unfinished` exists during the creation, and only then is anything removed. Otherwise `up` refuses, and says why.

**Test.** `TestOnlyAnUnfinishedNetworkIsCleared`.

**Cost.** None.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
