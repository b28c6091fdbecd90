# LD6. The chat example lost lines that were typed during an outage

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, twice in two.

**How it showed.** Two lines were typed while the nodes were paused, and the chat was killed 3 s later. They never arrived, though the example says that it may be killed at any moment.

**Cause.** `Send` only queues a message. That reaches the disk before a node sees it, which in an outage is not soon. The example never called `Sending.Save`.

**Fix.** It does, and the comment on `Send` says when one must.

**Test.** `TestAChatKeepsWhatWasTypedDuringAnOutage`.

**Cost.** A sync for each line.

**Attacked.** A tester ran the first case again, and it held.
