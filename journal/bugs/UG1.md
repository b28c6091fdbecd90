# UG1. Nodes of aae01a19 and later ones accept each other, and cannot work together

State: open.

**Found by.** An upgrade of four real processes, one at a time.

**How it showed.** The first new node never became ready, and mail waited from the second upgrade to the third. All 1,500 messages arrived. A new client on old nodes only timed out.

**Cause.** The wire format changed, and `wire.Version` is still 1. Raising it would not help as things stand: a node talks to the format before its own, and refuses to start on a network file that admits one older still.

**Fix.** None yet. The handshake should demand an equal version and name both, and the rules for neighbouring formats should go. The changelog says to upgrade all nodes together.

**Test.** `make everyday ONLY=upgrade` would show it, if it were given the program of aae01a19. It uses two builds of one format.

**Known issue.** If the nodes of aae01a19 are upgraded one at a time, mail waits until enough are new, and nothing names the cause. Nothing is lost.
