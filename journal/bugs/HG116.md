# HG116. Operators who are slower than a key never finish a checkpoint

State: open. It is what [WA77](WA77.md) left.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** The last operator signs after the renewal has expired, or after a running section has replaced its present key. All must then sign again.

**Cause.** A checkpoint names one key, and the command signs only the key that a named node reports now.

**Fix.** None was built. The command now reports both cases. `lanternet rescue` has no such deadline ([HG3](HG3.md)), but does not choose a branch.
The command could go on with a live ancestor of the present key, proved by the named node's `History`. But after a fork the checkpoint must also reach the key's own members, and misled nodes must be shown to come over at a superseded key. That would not help an expired renewal.

**Test.** `TestCheckpointOutlastsAChangeOfKey`, which is expected to fail.
