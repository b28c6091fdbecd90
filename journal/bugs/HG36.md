# HG36. A key log that a backlog had filled could stay full

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** With `--mailbox 1MiB`, a full gateway was restarted ten times, and took 500 posts each time before it found the log full again. After all else was deleted, 4,053 stayed pending.

**Cause.** The restarts only build the backlog. As room came, 947 claims were outstanding when the log filled again. The second writer had to restate those and write 500 receipts, which took all of its share. Then no deletion could be written.

Two more causes came out. After a restart no claim was granted without a new term, for which there might be no room. And a claim that was deleted without a receipt still counted as live, which put cleaning off.

**Fix.** When both writers are refused, spare ones write the receipts and the deletions, and clean. Each gets its own share of the mailbox. A spare opens a term only if the claims fit in that share. No spare follows a writer that is refused with its share unused, since then the section's disks are full.
A claim that is in the log can now be granted by a reading alone. For that, a term's opening says how far its writer knew the last whole term, since an unfinished term may yet void whatever came later.
Deleted claims no longer count, and a refused page that arrives late wakes the cleaning.

At first a spare's client shared the gateway's knowledge of members. With several sections it asked the wrong one for ever, as an independent test showed. It now finds its own.

| Tried before | |
|---|---|
| Leaving out the claims whose receipts are in the same write | It changed none of 28 trials. |
| Opening no term in a full log while the claims take a third of it | It cured 2 of 31. |
| Holding receipts back, or bounding the outstanding claims | The one keeps callers from their 200s. The other lets one full mailbox stop all other mail. Not built. |

**Test.** `TestDeletionsFreeALogThatABacklogHasFilled` and `TestABacklogIsSentAndRecordedHoweverOftenItsGatewayRestarts`. The cramped histories of `TestCopiesAgreeOnOneMessageForEachKey` check that a reading grants nothing twice. `TestOpenBugs/HG36` has four sections of real nodes.

**Cost.** The key log has format 4. With n writers in use, a full log can take up to 1 + ln n times the mailbox's limit. A spare's identity may be in any section, and the log waits while that section is down. A spare starts from the anchors, as any new client does.
