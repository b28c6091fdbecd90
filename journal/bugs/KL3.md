# KL3. A restored gateway answered a right post with 422, if its backup had that key as refused

State: fixed. It was left by [GA9](GA9.md) and [GA14](GA14.md).

**Found by.** A tester who was attacking those fixes, on real processes, three times in three.

**How it showed.** A key got 429, and a backup was made. The key was then delivered and deleted. After the restore a GET gave 429, and every post of other content 422.

**Cause.** A refused record was never compared with the log's deletions, and still bound its key to its content.

**Fix.** A refused key is free for any content, since nothing was sent. Its record goes once the log has a later deletion of the key, or a later horizon.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestADeletedKeyIsSpent` and `TestARefusedKey` demand the outcome.

**Cost.** A program that reuses a refused key by mistake gets no 422. A GET of a refused key gives 404 once the horizon has passed it.

**Attacked.** A tester attacked it on real processes, and it held.
