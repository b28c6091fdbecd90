# Where the network stops at its limits

**The question,** for one machine of 32 cores, since each run needs five to twelve quiet cores for its nodes and 20 GB or more:

1. In `workloads/brink.json`, why does the busiest section not evict its five dead before five more return with old disks?
2. Where does a loaded network's capacity go while nodes join and leave?
3. In `workloads/heavy.json`, which step of a handover grows with the mail that is stored?
