# SU17. `network revise` can draft a rival while the node that took the last revision is down

State: fixed.

**Found by.** A stress test on real processes.

**How it showed.** A revision took 10 s to reach all nodes. If the node that took it stopped meanwhile, no anchor could show it, and `revise` drafted its number again from an older file.

**Cause.** `publish` handed a revision to one node only.

**Fix.** `publish` also hands it to the anchors of the revision before, which are those that `revise` asks, and warns of each that it has missed. A rival can still be drafted from an old file while all that have the revision are down ([WA68](WA68.md)).

**Test.** `TestEachAnchorThatIsUpIsHandedARevision`.

**Cost.** `publish` waits up to 5 s for an anchor that is silent.
