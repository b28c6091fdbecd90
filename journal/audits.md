# The checks of the promises, run by run

[docs/promises.md](../docs/promises.md) says how to make these runs.

## What `make audit` checked

The runs below name its checks by these numbers, which it printed until [the judges became one](one-checker.md). Its 0 is that no host or planned message is missing.

1. P1. Honest nodes accept only valid links, certified by a quorum, and trust only keys to which such links lead.
2. P1. A receipt is a quorum's, of the recipient's section, for exactly the message that was sent.
3. P1. So is an acceptance, of the sender's section.
4. P1. A receipt's key is live, and not one that its receiver knows to be past its grace.
5. P1. A recipient reads only what the sender signed for it, unaltered.
6. P2. No two honest nodes accept different successors of a key, even when an old quorum offers one. No two keys of one generation share an address.
7. P2. A fork is reported, with evidence that anyone can check. (The record shows that some honest node has it, not that all do.)
8. P3. What was delivered can be read, also by a recipient that was offline through every crash, handover, split and merge.
9. P3. It is read once, whatever was sent again.
10. P3. It is read in order, for each sender and recipient. (Each pair has one stream here.)
11. P4. What was accepted is never dropped.
12. P4. Every message gets its receipt, so a fake branch does not freeze the real one, and a hostile third cannot stop mail.
13. P4. No message waits for over 30 s without an outage on its way: in its sender's section, its recipient's, or one that may relay between them.
14. P5. A sender that holds a section's key is sent no older link.

Its 40 is that a roster never falls under `min_seats`, nor that of a network's only section under four. 1 includes that only a section which has asked may yield, and only one which has accepted may absorb.

The record takes some things on trust. The seeded keys are given, and not derived from a network file. An outage excuses only the messages on whose way it stopped a section,
on the lab's word; one that was announced, or that struck an anchor, excuses every message. The record holds what the client yields, so a bad answer that the client threw away leaves no trace.
On several hosts it lacks the keys that nodes trusted at the end, and applications there share their tables of keys, so 1 and 14 ask less.

## Checking the promises

### Every run

Unless a row says otherwise, each was on six cores of a machine with 32. Its load was mostly 100 to 380, and about 40 to 120 at 11c589d. So the waits are longer than they would be on free cores. No run was repeated on the same commit for a better result.

| Commit | Command | Result |
|---|---|---|
| 106936e | `make outsider` | **Failed** `empty` and `old`: [OU1](bugs/OU1.md). The other six passed. |
| ad9bc33 | The recorder's tests of single bugs | **Failed**, all eight: PR1 to PR6 and PR9. |
| 605e1f2 | `make record ONLY=OldFullOrNoDisks` | **Failed**: mail out of order, and flushed mail read again ([CL9](bugs/CL9.md), [PR6](bugs/PR6.md)). |
| 605e1f2 | `ONLY=TypeScript`, `ONLY=HostileForwarder` | **Failed** by a mistake of the recorder, which took a client that could not connect for one that had crashed. |
| 605e1f2 | `ONLY=Backlog`, `ONLY=HostileForwarder` | Passed. The forwarder could not yet tell the lie of [AN1](bugs/AN1.md). Once it could, the run **failed** with 343 complaints. |
| 605e1f2 | `ONLY=WrongClocks` | **Failed**, though not by the clocks: an interrupted `send` twice exited with 8 for a message that it had not saved, and a reader was told that it had missed mail ([CL1](bugs/CL1.md), [PR7](bugs/PR7.md)). |
| 74c11c7 | `make record` | **Failed** `OldFullOrNoDisks` as before, and `ASectionGoesOn` ([OU3](bugs/OU3.md)). Four more showed their known bugs, and the rest passed. |
| 79ec4d8 | `make audit` | Passed. The longest wait outside outages was 15.9 s. |
| 79ec4d8 | `make outsider` | **Failed** `empty` and `old`, as before. The other six passed. |
| e47be76 | `make outsider` | Passed, all eight. This is the first commit with the cure for old and empty disks. |
| c3e24eb | `make outsider ONLY='lost fork expired-end turnover dwindle split-end'` | Passed. |
| c3e24eb | `ONLY=links` | **Failed** "every node comes back", with all mail in time. Founders have no tickets, so they were being displaced one every 10 s, as designed. That run now founds an open network. |
| c3e24eb | `ONLY=soak` | **No verdict.** It was stopped at its limit of 900 s, in the last of 11 phases. The backlog of each of the others had gone within 14 s. |
| 1204b1e | `ONLY=links` | Every rule held, but it **failed** its own test: a planted fault went unnoticed, since a receipt now mostly comes before an acceptance. That is mended. |
| 1204b1e | `make record`, at a load of up to 376 | **Failed** four of 20 tests. `ResumeSays` no longer had anything to resume, and is mended. `KillsAndPauses` counted one repeat too many, most likely a killed gateway's letter that was noted after the restart, which can no longer happen. In `HostileForwarder` the TypeScript reader was still reading, 65 letters short, when its 20 s ended. The files of `LeavesMergesAndSplits` were deleted under it by mistake. |
| b05dd2d | `make outsider` | **Failed** one probe of `crashes`, which a change of format had outdated. Every other rule held in all eight runs. |
| bf47038 | `make audit`, at a load of 330 | **Failed 14** for one receipt of 3,061, which brought a link that its sender had had for 1.5 s. It was likely the answer to an older call: [K43](bugs/K43.md). All else held. |
| d6bc924 | `make record` | **Failed** one of 21 tests, `ProceduresForOneNode`, whose keys live for a minute. The machine stalled, so that the networks which started beside it took 37 s to do so, and its first key expired before a handover had ended. A leaver then waited for a checkpoint: [K26](bugs/K26.md), in small. The other 20 passed, with no wait over 7.5 s with all quorums up. |
| d87d40c | `make record ONLY=ProceduresForOneNode` | Passed. Nothing had been done about the failure above. |
| d87d40c | `make outsider` | Passed, all eight, with 20,134 messages. The longest wait outside outages was 13.7 s. |
| 5425c06 | `make record ONLY='Shipped\|OldFull\|TypeScript\|Hostile'`, at a load of 350 | Passed, all six, with 11,251 messages. The longest wait with all quorums up was 14.6 s. |
| 5425c06 | `make audit`, at the same time | Passed. The longest wait outside outages was 18.4 s. Nothing had been done about the failure at bf47038. |
| 5425c06 | `make outsider ONLY='yield-end absorb-end strangers'` | Passed. |
| 11c589d | `make outsider`, on ten cores | Passed, all eight, with 25,856 messages. The longest wait outside outages was 13.2 s. |
| 11c589d | `make record`, on eight cores, at the same time | **Failed** one of 21 tests, `UpKeepsItsMail`: started at once after it was killed, `up` found one of its old nodes still running, and gave up ([FC2](bugs/FC2.md)). Started again by hand, it had all ten letters. The other 20 passed, and eight of them posted 16,428 messages under load. The longest wait with all quorums up was 14.6 s. |
| 11c589d | `make audit`, at the same time | Passed, with 5,354 messages. The longest wait outside outages was 18.3 s. |
| 11c589d | `make outsider ONLY='lost fork in-turn'` | Passed, with 1,874 messages. The longest wait outside outages was 10.5 s. |
| 11c589d | `ONLY=large`, on ten cores | Passed, with 7,671 messages on 108 nodes. The longest wait outside outages was 6.9 s. |
| ba3743d | `make outsider`, `make audit` | Passed, all eight, and passed. |
| ba3743d | `make record` | **Failed** one of 21 tests: [FC2](bugs/FC2.md), which has been fixed since. |
| f59a85e | `make outsider` | Passed, all eight, with 16,863 messages. No phase or limit was changed for [the stricter rule for restarts](bugs/DX1.md). The longest wait outside outages was 15.5 s. |
| f59a85e | `make audit`, at the same time | Passed, with 5,354 messages. The longest wait outside outages was 27.6 s, on full cores. |
| f59a85e | `make record ONLY=CopiedClients`, which was new | **Failed** with 15 complaints: a restored gateway answered 410 for keys that had had a 200 ([CX1](bugs/CX1.md)). Nothing came twice. |
| f59a85e | `ONLY=Crowds`, which was new | **Failed** by a mistake of its own, in a command line, before any mail. Once that was mended it passed, with 2,165 messages. |
| bd86178, with the cure for CX1 | `make record`, five at a time | Passed, all 23 tests, ten of which posted 20,662 messages under load. The longest wait with all quorums up was 10.8 s. `ThroughLostAndOldState` took 465 s, about six times as long as before [RC5](bugs/RC5.md) was fixed. |
| the same | `make outsider ONLY='expired-end lost fork dwindle turnover links strangers'`, at the same time | Passed, all seven, with 8,012 messages. The longest wait outside outages was 21.6 s. |
| d103ec9 | `make outsider`, at a load of up to 480 | **Failed** four of eight. In `old`, on cores that were 99% busy, the section was still sealed when the run ended, and 503 of 621 messages had not been accepted: [CX2](bugs/CX2.md). `empty`, `sections` and `stray` delivered everything, but took 31.8, 37.1 and 32.4 s, in phases with handovers and cores 94% busy or more. That fits [RC1](bugs/RC1.md). No answer was wrong. |
| d103ec9 | `make audit`, at the same time | **Failed** in the lab, so the checker did not run. A backlog built up after the partition, and 866 of 5,354 messages had no receipt at the end, and 615 were unread. The cores were full, which fits RC1 and [LA3](bugs/LA3.md), but the record was not examined. |
| d103ec9 | `make record ONLY='Copied\|Crowds\|OldAndEmpty'`, after that | Passed, all three. The longest wait with all quorums up was 18.4 s. |
| d103ec9 | Two runs like `old`, with more patience, on a fraction of one core | **No verdict.** They were to show whether CX2 ends by itself, but the outsider found no healthy member to begin with, and crashed. |
| e567a67 | `make outsider ONLY='old empty sections'`, on cores that were 46 to 72% busy | Passed, all three. The longest wait outside outages was 12.3 s. Nothing had been done about the failures at d103ec9. |
| e567a67 | `make audit`, at the same time | Passed. The longest wait outside outages was 21.7 s. |
| 895bb05 | `make outsider`, `make record` and `make audit`, side by side on an idle machine | Passed: all eight, all 23, and all 16 checks. The recorder noted repeated links, which were probably [K43](bugs/K43.md). |
| 2b40ad4 | `make outsider`, `make record` and `make audit`, on six cores | Passed: all eight, all 24, and all checks. Three of the 24 failed first because two of the tester's processes shared a directory. That tester's own faults broke 16 promises, by [DS2](bugs/DS2.md), [SY1](bugs/SY1.md), [SY2](bugs/SY2.md), [LD8](bugs/LD8.md) and [LD9](bugs/LD9.md). |
| 10fd732 | `make outsider`, and nine runs of `more` with `soak` | **Failed** one of 17, `turnover`, on cores that were 89% busy: a founder that had been displaced 5 s before was still knocking when the wait ended. All mail arrived, and the cause of the delay was not traced. The longest wait outside outages was 17.2 s. |
| 10fd732, 97ad1a4 | `make record` | **Failed** one of 24, the storms of random faults: [LD19](bugs/LD19.md). With its fix, four storms of the six passed at 7a21609, and the other two were not run. |
| 3aa64b3 | `make audit`, on cores that were 85% busy | **Failed 13**: three of 5,354 receipts took 30.8 to 33.3 s. Two sat through stalls of a section in which restored and paused members overlapped, which fits [BJ6](bugs/BJ6.md) and [QU1](bugs/QU1.md). |
| 2b40ad4 | `make audit`, as a control, on cores that were 72% busy | **Failed 13** too, with 17 late, and 34.8 s at most. |
| 41964b4 | `make outsider`, on cores that were 90% busy | Passed, all eight. The longest wait outside outages was 28.5 s, while all disks were full. |
| c8352c3 | `make outsider`, but for `backlog` | **Failed** one of seven, `thin`, in the checker's test of itself: no stream of the keeper's had the three messages that it needs to plant a fault. That record breaks no rule. The longest wait outside outages was 14.5 s. It was the luck of the load, in about 7% of seeds, and [the checker is mended](#since-895bb05). |
| c8352c3 | `make record` and `make audit`, at the same time | Passed: all 24, with over 31,000 messages, and all 16 checks. The longest wait outside outages was 7.8 s. |
| ef927ff | `make outsider`, `make record` and `make audit`, on cores that were mostly 75 to 99% busy | Passed: all eight, all 24, and all checks. The longest waits were 21.7, 8.8 and 18.1 s. |
| ef927ff | 33 runs with faults of a tester's own, and the outsider's checker | Twelve passed, four have no verdict, and 17 **failed**. Six found [CN1](bugs/CN1.md), on slow uplinks. Five showed [DK1](bugs/DK1.md), [CH3](bugs/CH3.md), [BJ6](bugs/BJ6.md), [K3](bugs/K3.md) and [K26](bugs/K26.md) on real processes, as they were meant to. One had ten repeated links, which fits [K43](bugs/K43.md), and the recorder showed that bug between nodes. One was late on starved nodes, and two did not catch up on lines of 1 Mbit/s or less, one of them before its keys expired. Two failed by the tester's own setup. Only DK1 lost mail or gave a wrong answer. |
| dcacd47 | `make outsider`, after the last fixes, on cores that were about 90% busy | Passed, all eight, with 20,992 messages. The longest wait outside outages was **29.8 s**, in `crashes`, after all disks had been full. A handover that began as room came back took 17 s of that, and why was not traced. In the other seven it was 19.7 s. |
| dcacd47 | `make record`, at the same time | Passed, all 25, with over 25,000 messages. The longest wait with all quorums up was 12.7 s. Up to 75 of 859 links between nodes were repeats, which fits [K43](bugs/K43.md). |
| dcacd47 | `make audit`, on four cores, at the same time | Passed, all 16 checks, with 5,354 messages. The longest wait outside outages was 23.5 s, and 28.0 s from an acceptance. |
| dcacd47 | All runs of `more` but `soak`, on four or six cores | Passed, all twelve, with 18,867 messages. The longest wait outside outages was 16.2 s, and 9.0 s in `large`. |
| f5071968 | `make outsider`, on cores that were 67 to 88% busy | **Failed** all eight, since the outsider could not decode a claim with `others`. `crashes` also found [RY1](bugs/RY1.md). All 16,441 messages were delivered, and the longest wait outside outages was 17.9 s. The mended checker passes three of those records, and finds only RY1 in a fourth. In the other four the client had already marked 282 acceptances as wrong, and each of them has `others`. |
| f5071968 | `make record ONLY=FilesBatches`, which was new, at the same time | Passed, with 1,115 messages: 774 in batches, 53 files of up to 490 kB that were read, 364 letters taken by leases, and 127 receipt files. The longest wait with all quorums up was 3.2 s. It has one worker for the leases, and no seals. |
| b4a08f64 | `make record ONLY='WrongClocks\|Shipped\|Copied\|OldFull\|TypeScript\|Hostile'`, two at a time | Passed, all eight, with 16,839 messages. The longest wait with all quorums up was 15.1 s. The last two were moved to two cores while they ran. The other tests were not run. |
| b4a08f64 | `make audit`, at the same time, on the same cores | **Failed 12 and 13**: 228 of 5,354 messages had no receipt, and 125 were late: [AU1](bugs/AU1.md). All else held. Before it was mended for `others`, the checker also took two genuine acceptances for forgeries. |
| b4a08f64 | The same workload again, to keep its logs, on cores that were 99% busy | **Failed 12 and 13**, with 1,024 and 556. All else held. |
| a9aed0f4 | `make audit`, as a control, beside that | **Failed** in the lab, with 440 and 1,526. |
| 1808e8bb | `make audit`, on four cores of its own | Passed, all 16 checks. The longest wait outside outages was 27.4 s. Nothing had been done about AU1. |
| 1808e8bb | `make everyday ONLY=defaults`, on two cores | Passed, all three. The other 28 schedules, which have all the faults of the network, were not run. |
| 1808e8bb | `make outsider`, with the cure for RY1, on cores that were 53 to 74% busy | Passed, all eight, with 18,177 messages. The longest wait outside outages was 17.1 s. |

From f59a85e on, most runs shared eight cores with each other and with other work.
Only the run that aimed at it showed [BJ6](bugs/BJ6.md), which also has a test of its own.

### The workloads and full disks

These are the tests of `make workloads` and `make full-disks`, on six cores of a busy machine, with the nodes' disks in memory. That is fewer than the eight or more on which the large ones have passed before.
The workloads kept their logs and records. From the partitions on, their nodes set no room aside on the disk, which would have taken 48 MiB each. **No run lost mail that was accepted, or gave a wrong answer.**

| Commit | Run | Result |
|---|---|---|
| ef927ff | `make full-disks`, `kill-8`, `kill-12`, `blackout`, `faults`, `in-flight`, `grow`, `harsh-churn`, the three of `sly`, `partition-halves`, `partition-minority`, `TestASectionWithoutAQuorumFailsTheRun` | Passed. |
| ef927ff | `harsh-outages` | **Failed**: all 14,349 were delivered, but 1,972 late. The cores were full for most of the 40 to 60 s after each healing, which fits [CR1](bugs/CR1.md). In the simulator it passed with `--cores 4`, and failed with 3. |
| ef927ff | `partition-merging`, beside four other runs | **Failed**: all 9,388 were delivered, but 1,537 late. The cores were full, and its nodes had under two of them for 40 s after the healing. |
| ef927ff | `partition-no-quorum`, beside the same | **Failed**: all 8,456 were delivered, but two late, on cores that had been full and no longer were. That fits [WL1](bugs/WL1.md). |
| ef927ff | `partition-no-quorum` again, beside `sly`, to trace the clients | Passed, and so traced nothing. Nothing had been done about the failure. |
| 838a941 | `partition-merging`, alone from well before its healing; `TestThreeHostsWithNoController` | Passed. |
| 838a941 | `reshape` | **Failed**: all 17,953 were delivered, but 25 late, by up to 19 s. The cores were full for two minutes after its first burst, at 105 to 117 ms of CPU a message. |
| 80fe1ec | `stale-small`, `steady` | Passed. The second kept five to six cores busy, and its p99 was 8 s. |
| 80fe1ec | `harsh-churn-without-resends` | **Failed**: the cores were full from the restart at 60 s to the end, and goodput fell to between a sixth and a half of the load for much of two minutes, which fits CR1. Of 14,526 messages 5,637 were late, and 2,362 had no receipt when it gave up. The 1,585 that were unread had not been accepted, and all that had been were read once. |
| 8a0134e | `make full-disks`, beside `blackout` and then `kill-8` | Passed. |
| ada2a25 | `reshape` and `harsh-outages`, by `lanternet-lab bench`, each on sixteen cores | Passed, with all 17,953 and all 14,349 delivered. |
| dcacd47 | `make mutants` | Passed: all 720 planted bugs were caught. |

**Not run:** `stale`, `harsh-outages-without-resends`, and both of `harsh-attack`.

## Is the record faithful?

Yes, as far as reading the runner shows: sends are timed from the schedule, letters are noted as the real client yields them,
and links come from stopped nodes' disks. It was not sufficient. It lacked acceptances, letters' positions and signatures, the links
sent with each receipt, fork evidence, the faults really carried out, and which host it came from. Those have been added.

It still takes some things on trust. The seeded keys are given, not derived from a network file. Outages are as planned or announced.
One excuses only the messages on whose way it stopped a section, and the checker takes the lab's word for which those are.
One that was announced, or that struck an anchor, excuses every message, as all did in the runs before [the closing state](#after-the-closing-state). So the tables also have the longest wait outside outages. And it is what the client
*yields*: a node's bad answer that the client threw away leaves no trace, and nor does the attestation that came with a letter.
On several hosts it lacks the keys that nodes trusted at the end, and applications there share their tables of keys, so 1 and 14 ask less.

## Are the documents true?

They were read against the code at 7d5a6ba, and the README's commands and the `curl` recipe were run. These sentences had gone stale, and were corrected:

- [api.md](../docs/api.md) had no `Receipt` among its methods, and `OVERLOADED` may now come from one member while others take mail.
- [operating.md](../docs/operating.md) said that there had been only one disk format, and that every bad checksum stops a node.
- [security.md](../docs/security.md) said without reserve that a hostile third cannot stop mail. It now names the two known exceptions, which are listed below.

## Runs

`workloads/audit.json` has 100 nodes and 30 messages a second for 3 minutes, with no timed resends. Under churn, it kills half of the busiest
section, brings nodes back with old, rolled-back and empty disks, pauses a fifth, kills 40% during a partition, cuts off a random half, and turns loose
six kinds of attacker. Every run is listed. Load is the one-minute average, before and after, of a shared machine with 32 cores.

| Run | Commit | Load | Messages | Longest wait | Verdict |
|---|---|---|---|---|---|
| `audit.json` | about 9c9b67d | 145, 296 | 5,354 | 31.0 s, of which at most 14.4 s outside outages | Passed. |
| `reshape.json`, with 4 splits and 3 merges | the same | 147, 181 | 17,953 | 32.4 s | **Failed 13**: one message, sent in a burst, was 2.4 s late. |
| `overload.json` on 4 shared cores | 763eacd | 113, 199 | 8,301 | 113.5 s; from acceptance 28.4 s | **Failed 13** for 4,549 messages, which were held up at the entrance. |
| `audit.json` | 2f91241 | 102, 62 | 5,354 | 20.7 s | Passed. |
| `audit.json`, at the protocol's freeze | 90bc219ac36e205006071a359eb3d472b9987327 | 5, 26 | 5,354 | never; otherwise 21.6 s | **Failed 12**: three messages were accepted and read, but their sender got no receipt. See below. |
| `audit.json`, after one more fix, to newcomers | fbfabda | 19, 65 | 5,354 | 26.1 s | Passed. That fix has no bearing on the failure above. |
| `audit.json`, after the fix for kept receipts | ada3dc0 | 8, 34 | 5,354 | 24.5 s | Passed. So did most runs before the fix, and the record does not show whether it was needed. |
| 30 machines, 120 nodes: power loss on 8 and on 27, a partition, a one-way partition, a pause | effc88d | | 5,984 | 27.5 s | Passed. The outages were announced 18 s early, but no message needed their excuse. |

After the work on faults, speed and scale, another who wrote none of the system made the runs below, and checked the record of the 30 machines. None was repeated for a better result.
The last change of behaviour was 58cae0c; efe2de2 adds only a larger burst. `faults.json` had 10 cores, and its partition alone lasts 30 s.

| Run | Commit | Load | Messages | Longest wait | Verdict |
|---|---|---|---|---|---|
| `audit.json` | 7d5a6ba | 19, 45 | 5,354 | 23.2 s | Passed. |
| `make overload`, 750 a second | 7d5a6ba | 19, 45 | 17,204 | 69.1 s; from acceptance 53.5 s | **Failed**: four accepted messages were late, see below. Other tests shared its cores during the burst. Also **failed 13** for 5,956. |
| `audit.json` | 4600c6a | 9, 24 | 5,354 | 26.3 s | Passed. |
| `faults.json`, three in a row | 4600c6a | 9 to 69 | 16,510 each | 34.0, 34.8 and 34.0 s, and at most 7.9 s outside outages | Passed all three. |
| 30 machines, 120 nodes: power loss on 6 and on 27, a partition, 27 paused | 4600c6a | | 5,984 | 20.3 s | Passed. No message needed an outage's excuse. |
| `make overload`, 750 a second | 4600c6a | 24, 32 | 17,204 | 45.8 s; from acceptance 4.4 s | **Failed**, but only because the burst was 2.2 times what was carried, and must be 3. Also **failed 13** for 1,363. |
| `audit.json` | efe2de2 | 33, 49 | 5,354 | 21.7 s | Passed. |
| `faults.json`, two in a row | efe2de2 | 21 to 53 | 16,510 each | 33.5 and 34.0 s | Passed both. There was no time for a third. |
| `make overload`, 1,350 a second | efe2de2 | 49, 71 | 29,251 | 95.8 s; from acceptance 28.6 s | Passed its own test, with little margin: 709 accepted messages waited over 15 s. **Failed 13** for 17,321. |

`make mutants` caught all 26 planted bugs, at 7d5a6ba and at 4600c6a. Under overload 13 fails because it counts from the sending, and refused messages wait at their clients; P4 counts from acceptance.

No run had a wrong answer, a loss, a duplicate, a reordering or an accepted fork. These things fall short of the words:

- **An accepted message waited 53.5 s for its receipt under overload.** The next worst stream waited 14 s. Its client had queued it behind an older stream that was being refused,
  and the receipt came 0.7 s after that one got in. Such a stream now waits there 3 s at most (4600c6a), and the test of that fails without the fix.
- **A client that never resends could wait for ever for a receipt.** The three messages had one sender, and were accepted about 2 s before five
  nodes turned silent. The likely cause, from the record and the code (that run kept no logs): their member was one of the five. A silent node still answers pings, so with
  `client.Never` nothing moved the stream to another. Such a client now asks other members for the receipt (ada3dc0). The workload has not been changed.
- **Between nodes, P5 is not exact** while keys change. Of the links that nodes received, they already had 294 of 394,267 in the first run,
  with attackers about; 2,956 of 71,528 in `reshape.json`; and 10 of 580 on the 30 machines. Lately it was 537 of 474,519 in `audit.json`, and 26 of 691 on the machines. Only a quiet network is checked for none.
- **A hostile third can stop mail in two known ways**, which no recorded run tried: black holes under a lag of 1 s or more, and a member that fills its section's allowance of outboxes. See [the open failures](test-runs.md#open-failures).
- **Damage to two blocks of the store's very last record** is taken for a torn write, and that sync is lost in silence. (Damage within one block of 4 KiB is repaired.) The node is then one with [an old disk](../docs/peer-protocol.md#old-and-empty-disks).

### After hubs, datagrams and the collector

Hubs and `--linger` belonged to the first message path, which was last in commit `f84077e`.

A third auditor, who also wrote none of the system, made these runs, of ba76291 unless said. None failed, and the last four follow later fixes.
"Wide" means the stand-in's round trips of 10 to 220 ms, and `--linger 150ms`.

| Run | Cores | Load | Messages | Longest wait | Outside outages | Verdict |
|---|---|---|---|---|---|---|
| `audit.json` | 8 | 27, 19 | 5,354 | 23.7 s | 16.3 s | Passed. |
| `audit-wide.json` | 8 | 24, 28 | 5,354 | 28.6 s | 16.5 s | Passed. |
| `sly.json`, wide | 8 | 14, 4 | 1,736 | 9.0 s | 9.0 s | Passed. |
| `blackout.json`, wide | 8 | 4, 17 | 3,956 | 19.9 s | 11.2 s | Passed. |
| `in-flight.json`, wide, with a split and a merge in a partition of 138 s | 8 | 16, 33 | 6,534 | 141.8 s | 3.8 s | Passed. |
| `audit-wide.json`, with datagrams | 8 | 22, 37 | 5,354 | 30.5 s | 13.1 s | Passed. |
| `faults.json`, wide, with datagrams and a partition of 30 s | 16 | 63, 69 | 16,510 | 35.4 s | 9.4 s | Passed. |
| `audit.json`, at 341890b | 8 | 58, 52 | 5,354 | 22.1 s | 16.6 s | Passed. |
| `audit-wide.json`, with datagrams, at 341890b | 8 | 58, 52 | 5,354 | 31.7 s | 17.7 s | Passed. |
| `audit.json`, at 5e55995 | 8 | 38, 38 | 5,354 | 23.7 s | 18.6 s | Passed. |
| `audit-wide.json`, with datagrams, at 5e55995 | 8 | 38, 44 | 5,354 | 28.3 s | 17.4 s | Passed. |

- **`bench` carries no frame in a datagram.** Its nodes listen on a random loopback address but dial from 127.0.0.1, where the answer to a knock then goes, so no flow opens.
  Most runs thus show only that a node does without. For those "with datagrams", `loopback` in `bench/layout.go` was made to return 127.0.0.1, and the machine then received 621,000 in the first of them, whose nodes sent 837,000 frames.
  A real node that listens on one address and dials from another does without them too. Only kills and pauses made datagrams go missing: no run lost them at random.
- **27 fails with a bad collector.** In a simulated section of 25 with round trips of 100 ms, a leave kept a message waiting for one more round trip, against two at 336289d. But it was 11.5 if the collector hung at two of 30 moments tried, 50 ms apart,
  and 11.5 to 12 in six runs of seven if it lied in syncs. At 336289d neither made it over 2.2. That is a timer of one second, it harms no mail, and [security.md](../docs/security.md) admits it. A collector that both withholds the link and spoils its inventory was not tried. These figures are from a scenario that was not kept, and no test bounds the pause.
- **Hubs were not counted.** The record does not say which member a client used, and no attacker in these runs claims to be central.
- Between nodes, 227 of 541,052 links were repeats in the first run, and 221 of 643,313 in the second.

### After the closing state

A fourth auditor, who also wrote none of the system, made these runs. Every run is listed. "Outside outages" now leaves out only those that the message met.
Load is the range of the one-minute average during the run. Above a load of 32, other work kept every core busy.

| Run | Commit | Load | Messages | Longest wait | Outside outages | Verdict |
|---|---|---|---|---|---|---|
| `audit.json` | eaae39c | 56 to 160 | 5,354 | 55.9 s | 43.9 s | **Failed 13**: 29 messages of one stream were 0.9 s late, at a load of 150 to 160. |
| `in-flight.json`, with a split and a merge in a partition of 138 s | eaae39c | 121 to 157 | 6,534 | 143.3 s | 7.5 s | Passed. |
| `audit.json` | 07c4d5d | 76 to 138 | 5,354 | 26.7 s | 21.4 s | Passed. Nothing had been done about the failure above. |
| `audit.json`, at the same moment, with its own checker | bfa52d6 | the same | 5,354 | 26.0 s | 19.5 s | Passed. This is the first version, as a control. |
| `reshape.json`, with 4 splits and 3 merges | 07c4d5d | 88 to 122 | 17,953 | 6.2 s | 6.2 s | Passed. |
| `kill-12.json`, in which 12 members go for good | 6bc014b | 24 to 30 | 779 | 0.2 s | 0.2 s | Passed. |
| `blackout.json`, with mortal anchors | 6bc014b | 24 to 30 | 3,956 | 14.2 s | 4.3 s | Passed. |
| `sly.json` | 6bc014b | 13 to 30 | 1,736 | 4.0 s | 4.0 s | Passed. |
| `audit.json`, by a fifth auditor | 1d65570 | 9 before, 14 after | 5,354 | 22.0 s | 13.1 s | Passed. |

### After the second message path

Another auditor, who wrote none of the system, made these runs once leaders, flow control and the transport had been rebuilt. Every run is listed, and the workloads and the checker are as they were at 1d65570.
Each had 16 cores, which it shared with other tests. Each later `audit.json` follows a change to the nodes. Load is the average before and after.

| Run | Commit | Load | Messages | Median | Longest wait | Outside outages | Verdict |
|---|---|---|---|---|---|---|---|
| `audit.json` | 444d46f | 3, 22 | 5,354 | 0.03 s | 20.4 s | 7.8 s | Passed. |
| `audit-wide.json` | 444d46f | 8, 7 | 5,354 | 1.57 s | 24.4 s | 11.3 s | Passed. |
| `audit.json` | 47e9873 | 3, 18 | 5,354 | 0.01 s | 22.6 s | 8.0 s | Passed. |
| `audit.json` | 2e8c327 | 29, 11 | 5,354 | 0.02 s | 21.6 s | 6.5 s | Passed. |
| `audit.json` | da64fee | 10, 16 | 5,354 | 0.01 s | 23.1 s | 9.8 s | Passed. |
| `audit.json`, by a further auditor | 3fa6a5d | 14, 12 | 5,354 | 0.03 s | 20.6 s | 9.3 s | Passed. |
| `audit.json`, by another, after the cache of parcels was restored | 5f18424 | 4, 21 | 5,354 | 0.03 s | 21.4 s | 7.9 s | Passed. |

No run had a wrong answer, a loss, a duplicate, a reordering or an accepted fork, and no message needed an outage's excuse. These things fall short of the words:

- **Until 3fa6a5d, one hostile leader made mail miss 13 on loaded machines.** No recorded run has such a leader. In the simulator, one member of each section of 25 used `claim_full`, on hosts with 1.25 times and 0.83 times the CPU that the load had taken.
  Seeds 1 to 3 of both sizes met the deadline at 3b016f3, and five of those six miss it at 2e8c327. On the larger hosts p99 was at most 5.9 s, and is now 22 s or more. The late messages that were looked at had not been accepted yet.
  The cause is the cure for [a collapse](flow-control.md#the-collapse-that-the-simulator-did-not-show): a member whose peak is over 5 ms believes its leader until its turn comes, which is once in 125 s.
  Since 3fa6a5d members overrule up to a peak of 60 ms, and all six pass, with a longest wait of 20.9 s. This audit has not tried that against the collapse.
  The test, `go test ./internal/lab/sim -run LoadedHosts`, lost only its skip, and still fails at both sizes without the fix.
- **Over a wide area, mail stayed slow once the attackers were loose.** The median was 0.5 s before them, and about 3 s from the healing at 120 s until the next partition. The record does not say why.
- **Between nodes, more links are repeats**: 573 of 35,811, 986 of 49,051, 474 of 39,683, 653 of 39,475 and 307 of 40,693, or up to 2%. At ba76291 it was 227 of 541,052.

### After streams that end, tickets and credit

Another auditor, who wrote none of the system, made these runs, on 12 shared cores. Every run is listed, and the workload is unchanged.
The features' authors had changed the checker. That weakened no check: it follows the new signed fields, its planted faults are all still caught, and it now also demands that a stream start where the last one ended.
The record now takes a message's stream from the client, which may sign it again. Its sender and recipient are still compared with the plan, and a letter that is read as it was first signed fails 5.

| Run | Commit | Load | Messages | Median | Longest wait | Outside outages | Verdict |
|---|---|---|---|---|---|---|---|
| `audit.json` | f6b602c | 48, 110 | | | | | **No verdict.** Other work filled the machine's disk after about 145 s. Nodes stopped with "the disk failed", and no record was saved. |
| `audit.json`, with `--lifetime 2m` | f6b602c | 110, 42 | 5,354 | 0.03 s | 24.2 s | 12.6 s | Passed. |
| `audit.json` | a1b4f02 | 33, 36 | 5,354 | 0.02 s | 21.5 s | 10.7 s | Passed. |
| `audit.json`, after the last fixes | 3b52689 | 9, 30 | 5,354 | 0.03 s | 23.0 s | 7.4 s | Passed. |
| `audit.json`, with `--lifetime 2m` | 3b52689 | 29, 7 | 5,354 | 0.02 s | 22.9 s | 8.6 s | Passed. |

Streams were then closed and forgotten, [as they no longer are](streams.md). In the first run with keys of two minutes, 1,046 series had 2,937 streams. 638 messages got their receipts after their stream's closing time, and 552 were in a stream that a client had opened because the last one closed with mail pending.
At the end, 2,483 of those outboxes and 563 of the inboxes were on fewer than ten disks, those of departed nodes included, and so had been forgotten. Half of the recipients acknowledge nothing.
In the second, 2,452 outboxes and 534 inboxes of 2,918 streams had been. Between nodes, from 1.3% to 2.4% of the links in each run were repeats.

No run had a wrong answer, a loss, a duplicate, a reordering or an accepted fork. **That says little about 65 to 74.** At a1b4f02, which passed, one hostile member could have
unread mail dropped after a discard (mended in a07f22a), and anyone on a client's path could say falsely where its stream had ended (078f5ad). Reading found those, and no workload tries either.
Nor does a pass mean that P4 always holds: [some seeds of the simulator still miss it](test-runs.md#open-failures).

### After devices, the floor, spent keys and ranked flights

The hypervisor withheld much of every core, which is given as *steal*, and other work ran beside these. **No run was seen to lose, repeat, reorder or forge a message, or to fork a key. `make audit` never passed: it missed the 30 s in all three runs.**
Only one scenario had the release as a control, so the failures of time cannot be laid on the steal alone. No run was repeated on the same commit.

| Commit | Command | Steal | Result |
|---|---|---|---|
| f0f8ea33 | `make outsider`, on eight cores | 30 to 60% | `empty` and `thin` passed. `old` **failed** on time: its section was still sealed when the run gave up, with 224 of 669 delivered. `crashes` **failed** on time: two nodes with empty disks were not ready within 40 s. The other four were stopped for a newer commit, and have no verdict. |
| f5a9cfc6 | `make outsider`, two runs at a time, on eight cores | 30 to 75% | Six passed. `sections` and `crashes` **failed** only the 30 s, with 140.6 and 31.5 s. All 16,747 messages were delivered. |
| f5a9cfc6 | `make audit`, on eight cores, of which the nodes got 1.5 | 40 to 60% | **Failed 12 and 13.** Of 5,354 messages 2,009 had receipts, and 1,133 of those were late. The other 14 checks held, and all that was accepted was read. |
| f5a9cfc6 | `make record`, on six cores | 10 to 75% | 19 of 25 passed. Three **failed** on time: `KillsAndPauses` with 38.2 s, `Crowds` with 49.3 s and `WrongClocks` with 54.3 s. `TypeScript` and `HostileForwarder` **failed** since TypeScript readers were hundreds of letters behind at the end. They had skipped none, but had handed out nothing for 60 to 90 s. Nobody looked whether the rest was still in the mailboxes. `Storms` **failed**, and not on time: see below. |
| dcfb4a1f | `make record ONLY=TypeScriptClient`, on four cores, beside aae01a19 on four | 10 to 70% | Both passed. The longest wait with all quorums up was 14.9 s, and 6.2 s for the release. |
| dcfb4a1f | `make audit`, on six cores, of which the nodes got 2.1 | 30 to 70% | **Failed 12 and 13.** 4,977 had receipts, and 1,959 of those were late. The other 14 checks held. |
| dcfb4a1f | `make outsider ONLY='sections crashes'`, on eight cores | 30 to 70% | `crashes` passed. `sections` **failed** only the 30 s, with 32.1 s. |
| dcfb4a1f | `make record`, the five other scenarios that had failed, on 14 cores | 10 to 60% | All passed, with 16,147 messages. The longest wait with all quorums up was 10.6 s. The TypeScript reader had changed in between. Nothing had been done about the other failures. |
| e8106869 | `make outsider ONLY='sections empty old'`, on six cores | 5 to 50% | All passed. The longest wait outside outages was 21.6 s. Only an error's words had changed since dcfb4a1f. |
| e8106869 | `make audit`, on eight cores, of which the nodes got 2.3 | 5 to 50% | The lab said `NOT MADE`, and its record **fails 13**: all 5,354 had receipts, but 33 were late, with 46.0 s at most. The other 15 checks held. |

In `Storms`, one restored sender of 76 was told that a message "may have arrived", where the test demands its receipt. The original had had that receipt, and two merges followed within 16 s.
That fits [the limit on old copies](../docs/limits.md#lost-mail-and-wrong-answers), but it was not traced, and ranks on later messages are new.

Every scenario of `make outsider` and `make record` has passed at one of these commits, but neither passed whole at any one.

Once the host withheld less, 0 to 45%, these ran once each at f3c04f16, which has the code of e8106869. Stages of `make test` ran beside them.

| Command | Result |
|---|---|
| `make audit` | **Passed** all 16 checks, with 5,354 messages. The longest wait outside outages was 11.2 s. |
| `make outsider` | **Passed** all eight runs, with 20,665 messages. The longest wait outside outages was 16.6 s. |
| `make everyday ONLY='^roaming$'` | **Passed**, with a longest wait of 1.6 s. It had failed twice on an overloaded machine, and nothing had been changed for it. |

### After crews, links without trails and delayed evictions

Each ran once at 3acdde80, side by side and beside other work, with up to a third of the CPU withheld. Disks were in memory. **No checker found a message lost, repeated, reordered or forged, or a key forked. Three scenarios failed.**

| Command | Cores | Result |
|---|---|---|
| `make outsider` | 6 | Passed, all eight, with 18,338 messages. The longest wait outside outages was 19.6 s. |
| `make outsider ONLY=more` | 6 | Passed, all 13, with 23,914 messages. The longest such wait was 25.6 s, in `soak`. |
| `make record` | 6 | 24 of 26 passed. The longest wait with all quorums up was 15.1 s. `Backlog` **failed**, since none of its mail was accepted: [AC1](bugs/AC1.md). `Storms` **failed** by the checker: three nodes whose stores it had corrupted exited with 5, as the manual has said since 75c13978, and it demanded 1. Its record also shows [XF1](bugs/XF1.md). |
| `make everyday PARALLEL=5` | 4 | 30 of 31 passed, with 20,006 messages. The longest wait with all quorums up was 22.3 s. `roaming` **failed** its 5 s with 5.8 s, in a new gateway's first posts, on cores that were 87% busy: [EV2](bugs/EV2.md). In both `reboots*` two evicted nodes had not been admitted again after 40 s, which no rule demands. |

With its checker mended, `Storms` passed at c7f75f53, with 7,604 messages and three such exits. Nothing else was run on later code.
A first start at d374a134 was stopped after two minutes for the newer commit. What had ended by then had passed.

None of these aims at a crew, or rolls back only a recipient's section. Only simulated tests do.

### After the splits of the large types

Each ran once on its commit, beside other work, with disks in memory.

| Commit | Command | Result |
|---|---|---|
| babd3ef3 | `make outsider` | Passed, all eight, with 13,316 messages. The longest wait outside outages was 19.8 s. |
| babd3ef3 | `make audit` | Passed, with 5,354 messages. The longest such wait was 11.8 s. |
| babd3ef3 | `make everyday` | Passed, all 31. In `sleepy-nodes` and both `reboots*`, two nodes were still knocking at the end, which no rule forbids. |
| babd3ef3 | `make record` | 13 of 25 had passed, and none failed, when the machine restarted. The other 12 passed at 58f455bb, whose product is the same. The longest such wait was 13.3 s. |
| b3b90a44 | `make outsider` | Not finished when this was written. |
| b3b90a44 | `make audit` | Not finished when this was written. |
| b3b90a44 | `make everyday` | Not finished when this was written. |
| b3b90a44 | `make record` | Not finished when this was written. |

**All four passed at babd3ef3, which had [RB3](bugs/RB3.md) and [SD5](bugs/SD5.md).** So they do not catch a resumed sender that is restored with its section.
They judge the fifth promise only between client and node. Between nodes `make record` merely counts repeated links, which were up to a third ([K43](bugs/K43.md)). Only `make audit` has hostile members.

42824821 let a leader pass a destination's census to its members, and ended a search that no mail needs. It kept the first promise, since a census must match a live, proved key.
**It weakened the fourth:** one hostile leader could make mail take 43.5 s that had taken 2. Its test repeated one old census, where it takes several in turn. The passing on was taken out, and [OC1](bugs/OC1.md) is what remains.

## Fault tests that were changed

Every change to the simulator, the runner, the attackers, the workloads and the store's tests was read. Where an old check
could be put back, it was run again. Changes that only made a test stricter are left out.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| `stale.json` went from 400 nodes and 100 messages a second to 200 and 40, after it failed (525bfa1). | **No. Restored**; the small one stays as `stale-small.json`. Its demand for 10 s with no proof bytes at all is wrong for a run of 60 s, in which first contacts are still being made. Both files now run for 180 s, with nothing else changed (61deec6), which is fair. |
| A section left without a quorum by members that it had let go stopped being a failure: they were recalled, or the run ended "beyond the assumptions" (15cb2ac). | **No. Restored.** That would be the protocol's own doing. No seed from 1 to 500 fails by it. |
| `partition-no-quorum` demanded no new link, *instead of* all nodes back in their places (e63ad15). | **No.** It now demands both. |
| A backup marked a node's unsynced turns as synced (723be97). | The old check was wrong, but the new could hide a signature before a sync. They now count only once the disk is rolled back to that backup. |
| One scenario was deleted and one rewritten (d14c3d1). | Both old ones pass. **Restored**, beside the new. |
| Forgers' and forkers' long paths went from depth 5 to 2, and at full size from 12 to 6, to save CPU (aa33357). | **No.** Depth 5 passes, and is **restored**. Depth 12 was stopped unfinished after 10 minutes and 8 GB, so it stays untested against these two. |
| All reserves behind a silent one were excused from being seated (bf6c3ce). | No, but its author undid it and mended the protocol (86a03fe). |
| The last seat may stay empty if a silent reserve is next for it (14e04d9). | Yes. The old check fails seeds 441 and 1649, where 6 of 7 seats are filled, by demanding a seat for an attacker that would use up the slack. The least size of a section is still checked. |
| Readers need not all be caught up at one instant (bf6c3ce). | Yes. They change node every few seconds by design. Each must still read everything and be told so, in the same 30 s. |
| P5 ignores links in transit, in an attacker's cargo, or younger than the catching up (5cec334, aa33357). | Yes: relays pass cargo on unread, and nobody can know who has a link that is still spreading. Seeds 1 to 200 pass without the last excuse too. The check now goes by a list of message types, which covers all that carry links except `History`, and must be kept up. |
| A node that lost its disk is not counted toward a quorum for longer (e52cb05, 9e3a49e, 4fa5303). | Yes: it joins afresh, and the assumptions count it as faulty. |
| An expired key calls a simulated operator, instead of failing the run (9e42b69, 16bbf0a); so does a lapsed anchor, or a section cut off for a key's lifetime (40a4058). P4's deadline then starts again. | The old test was wrong, since outages may now outlast a key, and the assumptions then ask for a checkpoint. **The new is not as strict:** it never asks how long the outage was, and excuses any lapse until half a lifetime after the last healing. Of seeds 1 to 1,000, the 14 with short lifetimes that called the operator all had faults, of whatever kind, for at least 112 s on end, where 90 s must heal unaided. |
| A simulated connection that the far end has closed is reset (40a4058). | Yes, as TCP does. |
| A node's chain is read only when it stores a key or link that the checker lacks (53c285a). | Not as strict, on a second reading: it missed dropped heads, damaged keys and misfiled links. Those now cause a read too (630558b, `TestTheCheckerSeesDamageToWhatItKnows`). A third reading found no further gap, and seeds 1 to 200 also pass with a read after every write to the chain. |
| Members that left in good order no longer make a parent key count as stalled (15cb2ac). | Yes, and it is stricter: P4's deadline now runs through such a handover. |
| No node turns hostile or loses its disk in a section below its least size (197cfe3). | Yes. Without this, seed 140 makes one of two members hostile, which the assumptions rule out. It is a little wider than need be, and leaves unattacked a section that is already short of members. Nothing stops leavers from shrinking one that far. |
| A node that cannot leave, because hostile members would then block the quorum, ends the run "beyond the assumptions" (4e36518). | **No. It was restored in ee6afd7, and the bug behind seed 3871 has since been fixed.** One of its four members is silent, which is within the assumptions. Refusing the smaller roster is right, but the section should merge, and instead renews its key until the run ends. The excuse also skips the last checks of P2, P3 and P5. With only the leaver overlooked, the seed passes those, so a departure stalls and no mail is harmed. |
| Runs that end "beyond the assumptions" are skipped by `TestSeeds`. | Fair, now that it takes hostile members or lost disks: 3 of seeds 1 to 500, which are not counted as passed. But two of them, 65 and 94, are on the list of seeds that once failed. |
| More faults and attackers were drawn (b177359, 9e42b69). | Stricter overall, but a seed that once failed no longer replays that failure. Only the scripted scenarios pin a bug. |
| `overload.json` was lengthened, and its test allows late receipts (e63ad15). | Fair as a test of overload, in which waiting at the entrance is the point. It is no test of P4. |
| The store's corruption test. | It has had one form in the history, and the store was mended to pass it. It passes with the bit flipped 1, 9 or 99 records from the end, and fails in the last, which it leaves out: see above. |
| A run that outruns the assumptions is drawn again with one faulty node fewer, instead of being skipped (0e402c9). | Yes, and stricter. Any other failure of the first draw still counts, and so does outrunning them with no faulty node. |
| The operator comes only after faults for a lifetime less the renewal interval (2e1fceb). Outages under 10 s apart count as one (7483939). | The first makes up most of the strictness that was lost above. The second loosens it after seed 4066 failed, which is fair: 1.1 s is no time in which to renew a key. The assumption now says so. A harmless fault still counts toward the time. |
| A node that lost its disk and still holds a seat counts as faulty when further faults are drawn. | Yes. It only draws fewer, and excuses nothing. |
| P5 is checked at every turn, except in exchanges that an attacker has touched, and for copies that cross (f1620a8). | Yes. It adds to the old check, which keeps its excuses and has no new ones. |
| `TestLinksRideAlongOnce` has its sender find its section first, after failing for half of all seeds (43aed72). | **Not as strict.** The repeat was real, and is [left out of P5](security-analysis.md#what-p5-leaves-out). The old scenario is **restored** beside it, with only the first message excused. |
| `stand-in.json` went from 780 s to 330. Its load ramps up, its burst is half as long, and its partition cuts off a sixteenth for 20 s, not an eighth for 30. | **No**, though its waves are sharper and it loses whole machines. It no longer tests a cold start at full load, or a partition as long as the silence that evicts. The old one is **kept** as `stand-in-long.json`, and has never been run. |
| `in-flight.json` aims its joins. | Yes. There are as many, and the split no longer depends on luck. |
| `overload.json` offers 750 a second and not 300, and accepted messages must meet the deadline. | Stricter. |
| On many hosts: attacks are judged over all hosts, a short mailbox is read twice, and not being ready at time 0 is a note. | Yes. An attack that never fired still fails the run, the second reading is when the only one used to be, and unreadiness still shows as lateness. But hosts compare links by 16 bits, not 32, so one fork in 65,536 between hosts would pass. |
| The planted bug "never widening a retry" is caught by black holes, not by silent members. | Yes. Chasing now gets past the silent. |
| `TestFullDiskIsFinal` no longer fails the linking of a table. | The old was wrong, as Pebble then copies. But that way went untested, so every case now **also** runs with all links failing. |
| `TestCloseReturns…` became `TestLogOutlastsTablesThatCannotBeWritten`. The corruption test flips every copy. Crashes and links are kept apart. | Yes. A sync no longer waits for tables, and `Close` is still checked. Parity would mend one flipped copy, which has its own test. The lock avoids a deadlock in the simulated disk. |
| The tests of a kept receipt and of `Receipt` moved, and `TestADisputedKeyNeitherVouches…` renews one more key. | Yes. The first two demand more, and without the renewal the trail need not pass the disputed key. |
| `TestOverload` was replaced (a593756). | Yes. It keeps every old demand, and adds a burst of three times what was carried, 30 s from acceptance to receipt, and a p99 of 3 s afterwards. It does fail: see above. It cannot see a late acceptance, so a wait that no refusal explains would pass. Nor can it time a message whose first answer was its receipt: 33 of 17,204. |
| `overload.json`'s burst went from 750 a second to 1,350, after the test failed for being too small (efe2de2). | Yes. The old one was wrong on quick cores, where it was not the overload that it claimed. No limit changed, and the load is heavier. The test still depends on the cores' speed. |
| `TestAMemberThatHangs…` allowed 180 s for three evictions and not 90, after a seed failed (d5c0f56). | The old was wrong: a member found late may be spared for two minutes, by an older rule, and 11 of seeds 1 to 60 took 95 to 125 s. **The new was not as strict:** it passed with reports of silence three times too slow. It now **also** demands the first eviction within 90 s, which catches that, and which seeds 1 to 200 meet. |
| Applications in `sim measure` ask a member about their own section, not any node (d5c0f56). | Yes. So does the real client, and seeds and scripted scenarios still ask anyone. It also applies to `TestAPartitionCausesNoSurgeOfFrames`, and figures from before and after it are not comparable. |
| The client's fake node attaches no proof for an empty Known. | Yes. The real node has done so since 9a7f48f, so the fake was wrong. |
| `Release.Proof` was removed after seed 1280 failed P5, and the simulator's two checks of it too (ba76291). | Yes. The system was mended, and not the test: both checkers are as they were before the field, a release has no room for links, and no new message carries any. |
| Two tests of the agreement allow two more hops, and a newcomer that only knocks need not stay admitted (8ff0a9e). | Yes. Votes now go by way of a collector. The newcomer must be seen admitted by every member, and no longer by one. |

### Since the first version

Every test, check and attacker that differs from bfa52d6 was read by someone who wrote none of the changes. No workload of that version was changed. Bugs were planted by a build overlay.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The tests and the vector in which a confirmed rival froze its section now demand that the accepted branch goes on. | The old ones were obsolete, since P2 says that a fake must not freeze the real branch. The new ones also refuse the rival's vouches and links. **One was not as strict:** nothing showed any more that the report outlives a restart. It now **also** demands that. |
| `TestSeeds` skips a seed that needed dead nodes raised. | Yes, and stricter. Such a seed used to pass unremarked, and any violation in it still fails. None of the 185 seeds and groups was skipped at eaae39c. |
| A wave of joins has at most 30 nodes, where it had up to three times a section's worth. | **No**, for the plain draw, whose seeds of the real size are kept because they once failed. **Restored** there. |
| P4 is judged for each message, in the simulator and on real processes. | Yes, and stricter: every excuse that is left was one before. But each restart still counted as a further outage, of no length and no place, which gave every message a new 30 s. **That is gone.** |
| P5: for a second after a merge, mail with one half does not count as dealing with the other. | Yes. The sender cannot know of the merge yet. The planted bug "not noting what a section has been sent" is still caught. |
| A fork need not be reported if all its forkers gave up. Attackers give up so that a section keeps a quorum, or a leaver can go. `Rest` allows three batches more. | Yes. The first two happen only in sieges and the third only with batches, and no old scenario or plain seed has either. But so no siege shows how long a leaver waits among a full third that never gives up. |
| "Signing before the sync" may be caught by the check of trimming. | Yes. That check became stricter, and fires first. With it switched off, the old complaint comes at 2 s. |
| The simulator's applications run the real client, and its checks of answers moved. | Every old check has its place, and most now also see answers that the client throws away. **One was not as strict:** signers were checked for their section's earlier mail only if their attestation was news to the client. **Restored**, except in worlds so large that they run on lanes. |
| Applications that do not resend are `clientcore.Once`. The last reading drains until it has everything. Applications know a name that leads to a running node. | Yes. "Never taking over from a coordinator" still fails P4. The reading has the same 30 s, and needs the word of more than a third and not of one. The old applications could ask any running node. |
| A node that lost its disk counts again once it is seated anew. Bodies that are only kept for a version of the state are in no box. | Yes, and both are stricter. Forgeries are still looked for in every write. |
| The liar was ported, without its endless trees and repeated boxes. The tests of full lists, repeated claims and tiling went. | The old were obsolete: a tree is now named by its hash. **But nothing tried what is left of those attacks**, and the bound on junk could be removed unnoticed. There are now tests of a huge tree of junk, a key twice in a leaf and a branch below itself. The count of invented boxes fetched had come to include real ones, and no longer does. |
| The tests of inventories became those of the closing state. Those of `Reconcile`, staged pages and the tree became those of joins and of `merkle`. | Yes. Each way of hiding mail has a counterpart, and four bugs that take a peer's word in a copy are caught, where there were two. `TestAFalseReceiptReleasesNothing` no longer has to catch them, and has four seeds. |
| The model of merges had up to eight sections, and five at four bits. The new one had four, of which one may die and one be captured. | **No.** Both old sizes are **restored**, without deaths, and hold in 1.2 and 0.5 million states. The old large case of seven sections is not: six already ran out of memory at 4.7 GB. |
| The model of handovers, the tests of proposals and merged keys, and the vectors of impossible links were rewritten. `TestHugeHalvesOfMergesAreBounded` went. | Yes. They follow the new rules, with more cases. Half of a merge no longer lists nodes. |
| Leavers wait for a merge for ever, and not for two minutes. | The old test was of a rule that was withdrawn, which took a section under its least size. The new one demands the seats for five minutes and not 50 s, and the departures within 30 s of the healing. |
| 400 links and 13 vouches may take 93,216 bytes, and not 80,000. | **No: the old test was right, and the target is missed.** They take 92,070, and took 78,886. The test allows 32 bytes for each root and nothing else, so it leaves the same room as before. It is no fault test. |
| A member far behind may fetch one link, and not none. | Yes. The table is a link behind by design. The case of a stale section is now exact. |
| A reader's test makes a pass for each call. A flood's test has other budgets. The stuffers' test looks every 10 ms. | Yes. A pass now works once. The budgets are still exact, and an IPv6 host is now a /48. Looking more often makes the upper bound stricter. |
| A stranger's storm may cause 30 handovers with batches, where its author first wrote 8. | The test is new, and 8 was a guess. There are 13 with batches and 57 without, so it does tell whether they work. |
| `BenchmarkHandoverPause` measures how long no quorum signs, in sections of the real size. | It is no test. Its figures cannot be compared with the old ones, which were a message's extra wait in a section of 9. |
| `TestANewcomerGoesBackToItsSeeds…` picks its newcomers otherwise, since they now start without a chain. | The old was obsolete: none of its 40 seeds reaches that state any more. **The new was not as strict:** it passes with a newcomer that never goes back to its seeds. A second scenario now catches that. |
| The tests of what one member can make another hold or do were adapted to their fixes. So were those of a late sweep and of a sync under an expired key. | Yes. Without the fixes they still fail: by 199,800 reads of the disk, by 199 MiB, and by the three planted bugs that they answer for. |
| The test of a captured asker that forks demanded that it cut nobody off. It now demands that it cuts off exactly those whom it has misled. | **No: the old test was right, and the system was not mended.** The case is beyond the assumptions, and [security.md](../docs/security.md) admits it. |
| The turmoil looks for certified mail in each key's root, and not in the members' boxes. | Yes. Each member's boxes must still cover that root. The old check passes seeds 0 to 239 too. |
| `many-identities.json`, which is new, went from 400 nodes and 100 messages a second to 200 and 20, with a quarter of the readers. | **Not as hard.** The first size [collapsed on eight cores](cost-model.md#what-went-wrong-in-measuring) in three runs of four. It has no faults, and measures the runner. |
| The silent attacker did not say that it can sign, once members were evicted for that. | **No**: it had become easier to get rid of. Another reader found that, and it is **restored** (fe0a09d). |
| A drain without a quorum must yield its mail and end as incomplete, where more than a third used to complete it. The runners repeat an incomplete drain. | Yes. The old was wrong, since such a drain could miss receipted mail. All the mail is still demanded within the same time, and now the verdict too. "A drain that believes more than a third" is caught. |
| The agreement's scripts pick a generation in which the seats lead in order. The test of hosts' cores has prices of its own. | Yes. No step or limit changed. The shuffled order has a test of its own. |
| `target-size.json`, which is new, went from 12,500 messages a second to 2,500, with a fifth of the identities and a tenth of the stale nodes. | **Not as hard.** It has the target's nodes and a twentieth of its load, so passing it shows only the size. |
| The two scenarios of 12 members gone, after a seal or an expiry, accept salvaged mail. | They were new and switched off. **They demand less than they first did**, since that mail has only its sender's signature. The documents say so, and the controls still demand the section's. |

### Up to 1d65570

A fifth auditor read the changes since eaae39c, and the earlier ones named below.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| `mustBeReadable` counts salvaged mail. | Yes for every caller that does not salvage, since any such letter then fails the run. The survivors' scenarios all salvage, and so **never demand the section's word**, even where it can be had. The two controls do. |
| The simulator's checks moved onto its lanes, and a client's keys are read only after a write that brings news. | Yes in small worlds, where every check still runs at once. With lanes forced on, the scenarios pass, and all of 12 planted bugs that were tried, against P1, P2, P3 and P5, are caught. The parent that a link leaves out is now cached, and never differed from the computed one in the tests of merges and splits. **On lanes, three things are looser:** P5 forgets when a party learned its links after 4,096 of them, seeded tables are not read at the start, and a disk syncs unasked after 64 turns. No test of `make mutants` runs on lanes. |
| The test of hosts' cores has fixed prices (9a3ff74). | Yes as a test of hosts. At the fitted prices the old one fails P4, and could hardly pass: the burst needs 2.5 s of CPU, and gets 3 s in 30. **But it showed more than that:** on a tenth of a core the burst takes 88 s and 8.9 s of CPU, since overload makes more work. The fixed prices hide that. |
| The test of a late sweep tries 20 moments, and not two. | Yes. Sweeps now have jitter, so one moment could miss. Without its fix, three of the 20 fail. |
| The test of an old key's fork has seven leavers, where it had eight joins. | The old was wrong: its two runs made from 5 to 10 handovers, so seed 5 failed, and seed 6 had half the links under attack. The limit is the same, seeds 1 to 6 pass, and without the fix it takes 21,230 links against 101. It no longer has a newcomer. |
| The tests of closing states start from a state with a table. An expired roster now sends a certificate. The poisoner was ported. | Yes. The messages that they used are gone, there are two more false proposals, and nine poisoners may now do no harm at all. |
| The test of a sync under an expired key no longer resets its nodes, and has a second forgery. | Yes. Both of its planted bugs are caught. |
| The tests of starts, of ancestry and of a wrong clock; the asker's restart; the API over TLS; routed questions. | Yes. Each keeps its demand and adds one. `TestANewClientWalksNoChain` gave up its young network for a stale one. |
| The burden and asker tests, and the generation in the agreement's scripts. | The verdicts above hold on a second reading. The test of a captured asker that forks **still pins a failure**. |
| The storm's "ticket that leaders never see" did not aim: its 12 members were not chosen by who leads. | It was new, and **weaker than its name**. It is kept, and one that aims is **added**, with the same limit of 10. That causes 7 handovers, and the other 5. |
| A client's time may go back on a checkpoint (394c51b). | **Not as strict, in both clients.** A checkpoint for the client's live key, which anyone can attach unasked, revived another section's expired key once the clock was set back. That is **mended**: the checkpoint's key must have expired. **It stays weaker** once the client's own key has expired. A replayed checkpoint for that key revives it, and so does one for a later key, which a new client would not take as proof of it. |

That last rule was also attacked with 100 random histories of wrong clocks and replayed checkpoints. The Go client's time never went back past an accepted key's birth, less the skew.
The two verifiers disagreed on the time or on a key in five of them. In those that were traced, the TypeScript one had accepted a genuine key sooner.
The Go client also takes its time back on a good checkpoint in an invalid proof, and the TypeScript one does not. No vector covers the rule.

*Since then* the two have been made to agree, and `attacks.json` covers the rule and [what remains of the weakness](../docs/security.md#the-assumptions). Of 300 new random histories, they had differed in 78.
Besides the invalid proof there were three causes: only Go forgot old candidates, only Go accepted the links behind a base when they came after it, and only TypeScript checked a checkpoint for a key that was confirmed already. They now differ in none.

### Since 895bb05

Someone who wrote none of these changes read them, and undid the fixes by a build overlay.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The outsider plants its faults in any stream without an acknowledgement, if the keeper has none of three messages. | The old was wrong. `thin` draws about 100 messages, and the keeper's two streams each get one in 27. Seed 1038 gives them none. The old checker fails on that record, and the new one catches all twelve faults. No rule, phase, limit or load changed. |
| The flood of challenges, the throttle's window, a source that holds back bodies, and the tests of hearsay and closing states. | Yes. Each keeps its cases, and adds some. |
| A search must go on with its own numbers. | Yes, and stricter. The old check passes too. |
| `TestWhatANewKeyWouldNotAdmitIsRolledBack` loses the victim's `Resend`. | Yes. Mail that is handed back is certified anew, and then rightly stays. |
| The splicing fuzzer draws each of its 24 steps from 30 choices, where it had 24. | **No:** each old fault came a fifth less often. **Restored**, with 30 steps. |
| `TestMailThatNoSourceCanCertifyHoldsNoNodeBack` no longer looked at the salvage in two cases. | **No**, and the old check still passes. **Restored**, and exact: the holder keeps just what its section has not taken. |
| `a gateway outgrows its mailbox` moved, and two tests of reused keys are no longer expected to fail. | Yes, and stricter. |
| `two gateways share their keys` went. | **No.** Two devices no longer share a log, but two copies do. **Restored** for those. |
| Nineteen planted bugs that had been missed. | Yes. None went, and their tests only gained cases. One was moved, and also stays at its old place with a test of its own. Four name new tests, and one accepts any count over nine where it had 100. An earlier one, of a sync that brings back what is disowned, went with its code. Its test still fails for the bug that took its place. |
| The gateway's two tests of its reserve moved to `room_test.go` (6cbef574). | The old were wrong: they asserted on counts that a right fix need not change. The new demand progress and every key, and planted bugs stall them. But their mailbox in memory yielded letters as they came, where a section yields a stream at a time, and that hid [GB2](bugs/GB2.md). **Added:** tests that read in that order. |
| `killGateways` demands the letter's number in its stream, where it demanded a count through all streams ([CF3](bugs/CF3.md)). | The old was wrong, by `openapi.yaml`. The new still demands each message once, each caller's order, and the receipt's id, and now whole streams. **It is a little weaker:** the count also fixed the order of two callers' messages in different streams. No answer tells that order now, so it is checked only where a caller's own messages span the streams. |
| The two tests that kill gateways and nodes got mailboxes of 256 MiB, for 1 MiB, after a 429 had made them hang (6f029a15). | The old were wrong: they keep more keys than fit, so the 429 was right. The fix before it had not lowered how many fit. On real processes the first 429 came after 3,528 short keys before it and 3,513 with it, and with kills after about 3,470 and 3,440 to 3,510. The test's own figure of 2,900 was not measured again. **Not as strict**, since those kills no longer met a small mailbox. **Partly restored** by `killed with small mailboxes`, which spreads up to 2,000 keys over the same kills, with rests. Not every run of it fills the mailbox, and the run without rests stays at 256 MiB. |

### Since aae01a19

Someone who wrote none of these changes read the differences. Only one old test was run again, as its row says.

| Change | Is the new test as strict? |
|---|---|
| The lab's verdict `NOT MADE`, and its five fates of a message in place of two. | Yes. A run passes only with no violation, every gap is one, and a run that is cut short has one. `NOT MADE` only renames a failure, exits with 2, and fails a gate. Mail that is read only once the faults are lifted fails the run. At first a slow lab could also excuse `stuck`, `ownership` and `unreported` violations. That is **mended**. |
| The recorder's judge was written anew. | Yes. Only the everyday schedules log the events that excuse anything. It now also checks the order of a peek. |
| SR1, TU1 and DK1 became limits. | The promises are no stronger than before, but the tests are: each expected failure became a check of the answer that is given, and of the recovery. |
| DS3's test has four founders, where it had one. | Yes for a network of four. **The old case has no test:** a founder that was once alone, and is restored from then. It is a limit. |
| [SD2](bugs/SD2.md)'s seed no longer fails, and is an ordinary check. | **No.** The bug is open, and nothing shows it. |
| RV1, PL1, PL2, PT2, CH3, OP10, OP11 and CF7 are no longer expected to fail. | Yes, and most gained cases. EX2's expected failure moved to a new case, and the old case must now pass. |
| A member signs for hearsay only in a claim that is `Full`. | Yes. The old test fails because the member now refuses more. |
| Tests of the floor, of leaving by SIGUSR1, of `--without` and of `--trial`. The merge with a captured section has tickets that run out. | Yes. They follow the new rules. Founders now have tickets, so the merge's premise needed those to end. `tools/audit` demands more. |
| The five tests of renumbered devices, and one on real processes, went. | Yes. The mechanism went, and `devicelist_test.go` and `TestDevices` demand the outcomes. `rivalReaders` are now copies of one device. |
| Readers with no directory became `Sole` or `Onlooker`, in the tests of both clients, the lab and the recorder. | Yes for what they asserted, since `Sole` is the old default. **But the default reader meets fewer faults:** those of `TestDevices`, its TypeScript twin, `devices come and go`, `make record` and `make everyday`. The outsider lists no devices, and its ranks are all 0. |
| Some thirty tests of the gateway's log went, with their planted bugs. | Yes. Epochs, horizons, reserves and reused keys are gone. `TestCopiesAgreeOnOneMessageForEachKey`, `TestRoom` and the live tests demand the outcomes. The first found lost messages at f5a9cfc6, and gained cases with the fix. The history that had failed then passed 60 times in 60. |
| `a gateway outgrows its mailbox` posts again after a 429. | **No.** It demanded a 200 at once after the deletions. The wait now has no bound but the test's own. |
| `either gateway answers for a key` asks about a deleted key only once both have read the log. | **No.** A copy may now give the receipt of a key that another has deleted, as gateway.md says. |
| Six tests of the Go client allow an idle stream's message one more round trip, and two start their fault or their message at another moment. | Yes for what a fault may cost, which is unchanged. **The message is slower** by that round trip, and the pinned frames for a message rose from 102 to 115. |

### Since 7fd22b22

| Change | Is the new test as strict? |
|---|---|
| The test of dark sections bounds the copies of wide packets, where it allowed one packet in a turn (233d6d5f). | Yes in cost: 121 copies are one widest packet. It allows more packets, as the fix needs. |
| It counts offers straight into the dark apart from relayed ones. | **No.** The old limit had caught a real cost: 160 straight offers on 40 connections, on top of the same 72 relayed ones. The new test counted only the connections. **Partly restored:** each may carry one offer for each message. The cost stays. |
| The limit of steps in one instant, in `core`'s tests, grows with the network (233d6d5f). | Yes up to 447 nodes. Two cases have 1,600, and their limit is 12.8 times as high. One is new, and the other runs only with `-long`. An endless storm still fails. |
| The simulator's `Rest` adds the longest delay of an eviction (7327e65f). | **No.** A stuck merge got that time too, and the figure came from the product. **Restored:** the time is added only while a dead node is listed, and a test pins the eight minutes. 194 of the simulator's 271 tests were run with that, and passed. None of their 390 rests took over a third of its limit. |
| The TypeScript tests' `mockFetch` turns protobuf into JSON and back. | Yes: no assertion went. It uses the client's own schema both ways, so it cannot notice a wrong field number. Those were compared with `node.proto` by hand, and agree. |
| `Storms` demands the exit code 5 of a node that calls its damaged store corrupt. | The old was wrong. Any other exit, and any of a node whose store was not damaged, fails as before. **Only its author has read this change.** |

### One checker in place of three

The old and new rules and planted violations were compared by reading. The port of the encodings to `tools/audit/spec` was not.

| Change | Is it as strict? |
|---|---|
| `tools/audit/judge` replaces the judges of the lab's record, the recorder and the outsider (cc745ce3). | Yes. Every old rule has a successor, and so has each violation that was planted in the lab's record or the outsider's. The deadline is still 30 s, and the excuses for restores and power cuts have the same margins. |
| The outsider no longer plants twelve faults in each run's own record. | Yes for the judge, which has them in a stored record. That a run had mail to look for, and a complete drain, is now a rule. |
| The lab's drains count under *a complete drain lacks nothing*. | They have no starting time, so nothing is due in them, and **that count means nothing for the lab.** Its lost mail is caught by *what was delivered can be read*, as before. |
| A storm's node may exit with 5 (bb788692). | Yes. Only one whose store was damaged may exit at all, and it must give 5 if it says to delete `store/`, and otherwise 1. |
| On several hosts, the lab looks for the chain behind a receipt on every host, and not only on the sender's (90ccebe8). | Yes for the promise. The sender's host still checks the receipt, under a key whose ID it works out itself, and some host must have followed links to that key. Hosts compare 64 bits of the ID, which no attacker of the lab's aims at. **The 62 receipts that the old check called forged on 500 machines were not put through it.** |

### Since the long poles were shortened

| Change | Is it as strict? |
|---|---|
| Tests run side by side, the simulator's audit decodes less, and more tests are slow (7fb1d7af, d191c7c5). | Yes for `make test`: no assertion, seed, count or limit changed. `make quick` checks less, and no longer the documents' links or the checker's rules. |
| The planted bug of a head without a certificate names a test in `repair` (ee4f337f). | That test catches it, and so does `TestHearsayTakesThePlaceOfNoMailThatAMemberHasWitnessed`. `TestAHandoverInTheMidstOfADenialEnds` passes with it, so **that test no longer shows [DB1](bugs/DB1.md)**. |
| `make overload` demands that a tenth of the burst was refused or told to wait, where it demanded one refusal. | By reading, yes for the promises: the limits on loss, memory, the deadline and recovery stand, and no promise demands a refusal. But the count includes waits for other reasons than a full section, and the run no longer shows that a refused client recovers. |

### From baa1d0bb to 06c3c889

Every hunk that removed a line of a test, a script or the lab was read by someone who wrote none, but for those of 3a7bcba9, 6d922e8b and 89fafc6c. The planted bugs were not run.

| Change | Is it as strict? |
|---|---|
| [RV3](bugs/RV3.md)'s two tests demand that a rival is read, where they forbade its receipt (ef109e11, which is older). | Yes for the promises: the rival is another message, and what has a receipt must be read once. The model still forbids the receipt where no disk is lost. **Only drains were tested,** though a running reader names its cursor by number. `TestARunningReaderIsGivenTheRivalsOfWhatItHasRead` now has that. |
| The scripts of HG37, LO25, WA27, WA42, WA44 and WA45 became tests of the clients and the gateway (67a26476, ee96e956). | Each has a named successor, whose body was not compared. **CI no longer runs these cases on real processes.** |
| Other expected failures must now pass. Those of WA43 and KN5 moved to what is left, and WA55's to a script. | Yes. The old cases of WA43 and KN5 are ordinary checks, and several scripts demand more. |
| HG5's script stops filling the disks once one is full and its sender crawls (2d059a66). | Yes for the demand. Such a run may have one full disk, where it had at least two. |
| An anchor need not follow a distant link on sight, and stale anchors are sent no announcements (562d8337). | Yes, and stricter: it must refuse that link, still keep track without trails, and withstand seven attacks in place of one. |
| An order counts for four lifetimes, and not two (bcab8321). | Yes. Both edges are pinned, and [HG3](bugs/HG3.md) has the cost. |
| Two cases of the manual's rescue may take five runs, and not four (0dd6a863). | **No.** The limit followed the product. Four would need the signatures that [RS2](bugs/RS2.md) forbids, and HG3 has the cost. It stays. |
| The gateway's model has cramped histories, and its test of a backlog moved (5c0bdd52). | Yes. The old histories are unchanged, and the expected failure must now pass. |
| Four tests of the client allow further round trips, and a message may take 100.1 frames, and not 53.3 (1d436b53). | **No,** in cost alone, which [is recorded](rank-checks.md). |
| A message need no longer be delivered while all members leave questions unanswered (1d436b53). | **No,** as the fix of KN6 requires. `TestAThirdThatAnswersNoQuestionHoldsUpNoMessage` now demands it for the nearest third. |
| Three planted bugs of a client's first guess at a rank went, and one of the check came (1d436b53). | Yes for order, which now rests on the check. A bad guess costs only time. |
| Other planted bugs, fakes and helpers follow the code. | Yes. No assertion went. |

### The first review's proofs

Of the 26 proofs that were run again on bfa52d6, 24 fail there. The storm's only prints its 783 handovers, and that of the tree's cache passed, at the edge of its limit.
The tests that took their places were copied back to bfa52d6, with stubs for names that it lacks, and fail there for the right reasons: those of trails, relays, false vouches,
`checkpoint`, `verify`, both clocks, and the six of `wedge_test.go`. Where a test has since been adapted to the new handover or the table of keys, its earlier form was used.
Those of joins, the storm, odd keys, the table of keys and clients' floods were not copied back.

**Two proofs guard nothing yet.** Free evidence of forks has a test that is skipped, and mail that ignores the cap on inboxes has none.

## New cryptographic code

| Change | Is it sound? |
|---|---|
| `quorum.AllSigned` gives a run of signatures by one key a single term (1f2f9f6, 022ef34). | **Yes.** Each signature keeps its own fresh weight of 128 bits, so merging only regroups the sum. Keys are merged and cached by their bytes, which are also what is hashed, and the cofactor is cleared last. `TestAllSignedAgreesWithAnotherLibraryInAnyCompany` holds it against ZIP-215's equation in another library, with keys and nonces of small and mixed order, all 14 spellings of the small points, errors that cancel, and an unreduced s. In 50,000 batches of 2 to about 1,000, every good one was taken. Once tampered with, 43,187 were bad and all were refused, and 6,813 were still good and all were taken. Single checks agreed every time. The test caught each of six bugs planted by hand, equal weights among them. |
| Attestations are under the plain sum of keys, and the scheme's author changed the checker to match (6594acd). | **The checker follows [protocol.md](../docs/protocol.md)**: the plain sum for attestations, MuSig2's for links and evidence. Its tests fail if any of the three uses the other sum. They would have passed a checker that took the plain sum for links *as well*, so two faults are now planted for that. The scheme itself, for which [no proof is known](security-analysis.md#joint-signatures), was not reviewed here. |
| The TypeScript client's own HPKE (40f0f730). | **Yes.** Its labels and suite names are those of RFC 9180, and it gives the `enc`, key and nonce of vector A.1, on Web Crypto and on Node's primitives. Both refuse all 14 spellings of the points of small order, as a recipient and as an `enc`, which is now a test. Both refuse a short tag or `enc`. The ephemeral key depends on the plaintext, so no key and nonce meet two plaintexts. |
