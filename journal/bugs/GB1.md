# GB1. Two gateways that wrote their log anew at once could forget a key, if a third one's letter came late

State: fixed. It came with the fix of [KL1](KL1.md).

**Found by.** The developer who was fixing [GA15](GA15.md), by reading.

**How it showed.** Only in its test. One copy had written all keys in a new epoch, and had yet to seal it. A late letter of the old epoch then had a key's outcome. A second copy began to write the log anew, made room, and was killed. After the seal the log lacked the key, so a post would have sent it again.

**Cause.** The second copy took the late letter for the one that kept the key, and acknowledged the first copy's. The seal then made the late one void.

**Fix.** While an entry is kept only by a letter of an earlier epoch, no letter of a later one is spare. A rewrite takes such entries first. [GB3](GB3.md) has since narrowed that to the letters that would keep its key.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestCopiesAgreeOnOneMessageForEachKey` and `TestATermCountsOnlyOnceItIsWhole` demand the outcome.

**Cost.** Eight bytes of memory for each entry and letter.
