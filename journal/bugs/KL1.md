# KL1. A gateway's snapshot wrote deleted keys into its log again, so their next messages got 200 and were never sent

State: fixed. It was left by [SR2](SR2.md).

**Found by.** A tester who was attacking the gateway's fixes, on real processes, twice in two runs.

**How it showed.** A gateway was frozen while a key was on its way. A copy delivered and deleted it, and 5,000 other keys came and went. When the frozen one went on, the key was in the log again, and a new use got the old receipt.

**Cause.** Outcomes were written without a reading, and a letter that was made before the snapshot was sent after it. The key's deletion had left the log, so nothing outranked the old entry.

**Fix.** Each letter names the epoch in which its writer had read the log. A gateway that writes the log anew opens an epoch, reads, writes what is needed, and seals the epoch. All readers then ignore the letters of earlier ones.
The horizon never passes the seal, so a letter is void before any deletion that its writer missed can go.
A gateway reads before and after every write. If another copy has opened an epoch, it reads from the start, finishes that epoch if it must, and judges its work anew.

**Test.** A deleted key is now spent, so the tests of its second use went. `TestCopiesAgreeOnOneMessageForEachKey` and `TestApplications/a_gateway_with_an_old_memory_knows_of_deletions` demand the outcome.

**Cost.** The log has a new format, with up to nine more bytes in each letter. A message waits for one more drain before it leaves, and for up to two more before its 200. A deletion waits for one more.
Deletions stay until the log has been written anew twice, and each time takes two more letters. A gateway that was killed during that begins it again before it sends. On a loaded machine, "a gateway outgrows its mailbox" took 85 s, and 69 s before.

**Tries that failed.** Two were dropped on paper. A reading before each write does not stop a letter that is already made. Letting the horizon itself void earlier letters loses every key if the gateway is killed before it has written them anew.

**Attacked.** A tester attacked it on real processes, and it held under snapshots, restores, wipes and kills, but see [KL4](KL4.md) and [GB1](GB1.md).
