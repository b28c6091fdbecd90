# WA59. After two anchors have moved, a dry run of `rescue` fails on a healthy network

State: fixed.

**Found by.** An independent test of the fix for [HG1](HG1.md), which caused it, on real processes, in 2 of 2 runs.

**How it showed.** Two of four anchors restarted at new addresses, and the network file was not revised. They kept their seats and signed checkpoints. A dry run said that only two anchors answered, and exited with 7.

**Cause.** The survey asked the anchors, and handed them orders, only at the URLs in the network file.

**Fix.** A survey that meets such an anchor among the members starts again with its present URL, and hands orders there. To ask it after the members would be quicker, but a handover in between would then look like `state-lost`.
A member can now say where an anchor listens, and so could relay that anchor's answer and change the keys in it. So the answer's signature now covers those keys.

**Test.** `TestAnchorsReturn/AtNewAddresses`, in the simulator, and `TestARelayCannotChangeAnAnchorsKeys`.

**Cost.** A survey takes twice as long until the network file names the new addresses. The command and the nodes must be of one build. An anchor that has moved and has no seat is still not found.
