# KN9. A restored founder of a trial network runs as a network of its own

State: fixed, but for a founder that is also cut off, which is part of [KN7](KN7.md).

**Found by.** A review of the limits against the second promise. [DS3](DS3.md) had been closed, though `network init --trial` still founds a network with one member.

**How it showed.** One founder was joined by four others. Its whole directory was restored from when it was alone, and it served as the only member.

**Cause.** Nothing in that directory says that the node has ever had fellows. Nobody had reason to call it.

**Fix.** A network that had one founder calls it every two seconds, for as long as the network file lists it as an anchor. A network's only member waits five seconds for such a call, if its disk is over 30 s old.
To forbid lone founders would have ended trial networks, and helped none that exists.

A directory from before a node joined still knows of no seat, so `leave` exits at once. That is [WA63](WA63.md), since fixed. Such a directory has nothing to hand over, so its section loses only a member that it then evicts. To ask every section first would keep a node that has never joined from leaving while any is down.

**Test.** `TestAFounderWithAWholeDirectoryFromWhenItWasAloneCatchesUp`, and `TestOpenBugs/KN9` on real processes.

**Cost.** A network of one node starts five seconds later after a long stop. A few members of a trial network send a heartbeat more.
