# A review of changed tests, of TH1's fix, and of what the recorded runs cover

A model that wrote none of the code made this review, at 16816792. Each test had been changed by its own author.

## Changed tests

| Test | Verdict | Now |
|---|---|---|
| The test of ranks ([GU10](bugs/GU10.md)) | **As strict for what is promised.** It no longer demands order for a stream that is certified and not accepted, which no application can see. Its excuse never covers two letters of one stream, or mail that was accepted first. All four cases fail at once if readers park nothing. | Unchanged |
| [CN1](bugs/CN1.md)'s expected failure, at 2 Mbit/s | **As strict.** At 3 it demanded only that all mail arrives, which it now demands of a slower line. No test says when 3 Mbit/s come to meet the 30 s. | Unchanged |
| [HG116](bugs/HG116.md)'s | **Looser.** The old test had a running section replace its key between two operators. Its successor with `--wait` has only a renewal that expires. | `TestCheckpointThatWaitsOutlastsAChangeOfKey` has the old case, and passes. Without `--wait` all must still sign again. |
| `TestBatchesFollowUtilization` | **Looser than it had to be.** The product fails 700 ms at half busy, and passes 750. | 750 ms. 50 are given up. |
| An idle identity's 560 bytes | **Looser.** It takes 529, so the product fails 512. `Stream` would have to lose 16 bytes, for the next size class. | Unchanged. A million identities may take 48 MB more. |
| The lab's last question, repeated for 3 s | **Looser,** on many hosts. Only a node that is catching up is asked again, and no message gains time. | Unchanged, since some section of a thousand is always in a handover. A run may end with addresses that nobody serves for up to 3 s. |
| The forecast's | The nine old figures are still exact. Of the new ones, **the exempt one is 39% too low** on the run that it is fitted to. The run that is predicted is 2.6 times the largest that is fitted, and was 5 times. That test only pins the errors. | The exempt figure has a limit of 40%, and one of the two with 5% has 2%. |
| `make race`'s second run | **Looser.** Beside a crash it also excused a package that was killed, or ended with a fatal error or a bare exit. | Only the packages that crashed run again, and only if nothing else has failed. Six made-up logs were tried. |

The models were fitted to what was built. Their claims about forks and receipts are unchanged. The product cannot meet the first row's old claim, and the other rows were left as they are.

| Model | What was given up |
|---|---|
| The end of one key | Liars were under half of a refounded roster, and are now only no quorum: up to 8 of 13. The old model had that as a planted flaw. Newcomers are no longer searched. |
| A revision | The old anchors were three and a liar, and now move as one, so the search fell from 13,832 states to 619. The model of the entry has a liar, and no revision. **No model has a restored anchor that copies the others,** where [both real forks](register.md#what-an-attack-on-the-code-found) were. |
| Lists of devices | The claim of secrecy is stronger: it counts from the removal, and not from when a sender learns of it. That of progress is weaker: only a device that all lists have must come to read. |
| The healing | An honest leader's mail is recorded in one step, and no longer meets the destination's liar. So its deadline of 3 ticks, from 5, is nearly assumed. The planted flaw of brief certificates had to be made grosser, from 2 ticks to 1: with 2, all claims now hold. The cases with a hostile leader keep their deadlines, and there is a new one. |

## The fix of TH1

The fix itself held: no way was found to make a device bury, confirm or acknowledge its own stuck job.
**But a queue dropped any unfinished job once a later one from another of its sender's devices was finished** ([TH3](bugs/TH3.md)). The simulator's producers of jobs have no keys of their own. The sweep's have, but only with `-keys`, which neither CI nor `make record` ran.

These ran on seven real nodes, by the commands and a gateway.

| Trial | Outcome |
|---|---|
| A job from one device fails, one from another is finished, and `work` is stopped | **Lost** at 16816792, and kept after the fix |
| The same behind a webhook. The gateway is killed and removed. | **Lost** at 16816792. After the fix its heir has the job, which was not confirmed. |
| A file is stuck, the device loses its state, and is then removed | The heir gets the file whole, and then the rest of its group. |
| Another device discards a stuck job | Its group goes on. |
| A stranger's job has lapsed | Other senders' jobs run. `work --drain` exits with 1, and `recv` takes the job. |
| A job dies at a reader with the identity's key, beside a device, and is retried | **The device runs it twice,** with no crash: as the stuck job, and as the retried one. It cannot read the identity's dead list. Left as it is. |

`BenchmarkInterfaces -revocable` now has devices at both ends. These are single runs on two cores at idle priority, under a load average of 30 to 38 on eight cores. They show that each interface works at each size, and are no comparison.

| From a device to a device; in brackets, with identities' own keys | Go | Commands | Gateway | TypeScript |
|---|---|---|---|---|
| One message is read (ms) | 277 (37) | 321 (22) | 465 (75) | 162 (65) |
| 3,000 receipts (s) | 9.6 (3.7) | 7.2 (3.3) | 8.2 (7.2) | 6.2 (6.8) |
| Reading those (s) | 2.0 (0.9) | 13.6 (3.0) | 2.4 (1.5) | 4.2 (3.8) |
| Sending 20 MB, and reading it (s) | 15.7, 2.2 | Not run | Not run | 26.7, 4.5 |

## What the recorded runs cover

The five promises, and the rows of [promises.md](../docs/promises.md) that name `audit`, `outsider`, `record` or `everyday`, had such a run. These promises had none, or none under load:

| Promise | Before | Now in `make record` |
|---|---|---|
| With the register, mail flows within 30 s of a return, and a section that has lost its quorum is refounded. Readers are told. | `make healing`, with four letters and no checker | `TestTheRegisterBringsSectionsBackUnderLoad` |
| One `rescue --wait` by each operator is enough | A script with two letters | `TestOneRescueByEachOperatorBringsSectionsBackUnderLoad` |
| A removed device can do nothing, also after old disks return. Its stuck jobs reach its heir. | `TestLive`, without faults | `TestWorkQueuesAndRevocableDevicesKeepThePromises`, through all four interfaces |
| Groups and the dead list, through `work` and `dead` | The sweep has no commands. | The same |
| Revocable devices through kills, failed writes and restores | The sweep, by hand | `TestHistoriesOfRevocableDevicesKeepThePromises` |
| A message to many reaches each once, after a kill or a restore. `sent` tells the truth. | No node failed. | `TestMessagesToManyTheirRecordsAndMailboxRulesKeepThePromises` |
| No reader shows a blocked sender's mail, or confirms to a stranger | No node failed. | The same, for `recv` |
| A mailbox that is read keeps its room, and an idle one its mail | One run by hand | `TestOnlyIdleMailboxesLoseTheirRoom` |

Each ran once, on a larger machine, with TH3's fix. None lost, repeated or misordered mail.

| Scenario | Receipts | Longest wait outside outages | Verdict |
|---|--:|--:|---|
| The register | 2,879 | 2.3 s | Passed |
| The rescue | 3,118 | 7.0 s | Passed |
| Idle mailboxes | 2,283 | 2.4 s | Passed |
| Histories of devices | 347 | 9.9 s | Passed |
| Work queues | 1,717 | 4.5 s | **Failed,** by its driver |
| Messages to many | 904 | Not judged | **Failed,** by its driver |

Both drivers called exit code 6 wrong while every node was dead, which is the documented answer. All 20 complaints were such. They now allow it only from that kill until 3 s after the start, and demand that such a message is never read. Nobody else has checked that change. Both then passed, once, on two cores: with 1,856 and 456 receipts.
With the program of 16816792 the scenario of work queues fails, with 54 checks that show a lost job.
In the first two scenarios an outage lasts until the section is refounded, or the commands have ended, so only a limit of three minutes bounds those steps.

Still in no recorded run: a withdrawal; a leap; `checkpoint --wait`; a revision that replaces the register's anchors; hostile nodes beside any of these features; Windows and ARM; and the fifth promise between nodes.

## The changes after 16816792

A model that wrote none of them checked these, at 91690b24. It planted bugs only where a row says so.

| Change | Verdict |
|---|---|
| The anchors' excuse, in the simulator | **Stricter.** An anchor's outage no longer excuses all mail. |
| `standBy`'s two waits | **Slightly looser, and justified.** Anchors get P4's 30 s to hear of a refounding, and a restarted section its documented wait. The deadlines of mail run on meanwhile. |
| Ten bugs that became limits | **As strict.** Each test asserts what its expected failure had pinned, and [limits.md](../docs/limits.md) states all ten. KN11's removed test had a twin, which demands that no receipt comes. The arguments were only read. DK7, LA2 and RC2 pin a price, and no safe answer. |
| [LA2](bugs/LA2.md) and [RM2](bugs/RM2.md) | **Tightened.** LA2's test now demands the 30 s that its entry claims. The manual now says that RM2 does not end by itself if the streams have no date. |
| `TestAMemberCannotPassARuleOffAsMail` | **Stricter.** It catches its planted bug. |
| `TestAnAnchorVotesForNoRivalOfWhatItHolds` | **Stricter.** It catches its planted bug, and the old form does not. |
| `LostDetoursExcuseOnlyFewTurns` | **New, and looser than it had to be.** The mail takes 39 s, beyond what P4 assumes. The limit is now 45 s, and was 60. |
| The idle client's pings | **Stricter:** none, where ten were allowed. |
| `TestTheSameInputsGiveTheSameEffects` | **As strict.** It runs twice as long, since a minute now has 90 of the 100 calls that it needs. |
| `TestAnIdleIdentityIsSmallAndSetsNoTimer` | **As strict for identities.** The machine's first upkeep may now come before 30 s, so the test lets that pass first. |
| [Idle clients](idle-clients.md) | **One defence is slower.** An idle client passes each silent node in 8 s, and not in under one. It asks three members before the seeds and anchors. Any need of the key makes the race quick again, and no check of a proof has changed. |
| The README's two tests | **Looser, by intent.** Each bug that loses mail or answers wrongly must still be named. For the others, only a link to their kind is demanded. |
| Exit code 6 in the recorded runs | **Justified.** It counts only for a command that began before the nodes were back, and its message must never be read. The sender that asks for confirmations may get 6 at any time, as the older drivers may. |
| Eight cores | **Every stage and package still runs,** and no test's own limit has changed. Three timeouts of `go test` have grown: the simulator's and the lanes' to 4 h, and the race detector's to 1 h. |

**The outsider's ending was wrong, and not the product.** Once, two leaving nodes began a handover just before the ending killed all but a bare majority. The survivors had sealed, so mail could only be salvaged, as [security.md](../docs/security.md#mail-without-a-quorum) says.
If a node is leaving, sealed or silent, the ending now waits for rest first. Otherwise it kills at once, as before. No further run may salvage, even if no rest comes. Endings such as `sealed` still strike inside a handover, and demand that nothing is lost.

With leaves planted just before the kill, on 28 nodes, the old ending left 15 sealed survivors and broke the rule for all 23 messages. The new one waited 5.6 s, and passed.
**`sections` itself has not passed with this change.** Its one run (seed 169867) had two cores for 56 nodes, on a machine with a load average of over 20. In its first phase 55 nodes gave no status in time, and it broke both the 30 s and this rule. No delivered mail was lost. Silent nodes then counted as being at rest, and no longer do.

## A second review, of the release and all that followed it

A model that wrote none of the changes read them, up to d78bc84a. It ran little but the tests that it changed.

| Change | Verdict | Now |
|---|---|---|
| Ten bugs that became limits in 845024e4 | **Looser.** No fix had been tried since they were open, and tests came to demand the bad answer. | BJ5, DK7, K24, K26, K27, KN11, KN12, LA2, RC2 and RM2 are open, with their expected failures. LA2's keeps its check of the 30 s. |
| The sixth assumption | **Narrowed.** It came to allow that a restart needs all members, and no longer named a bug. | It has its old words, with BJ6 and HG74. |
| P4 beside hostile members | **Narrowed.** Machines over 40% busy were put outside the promises. | The manual says that this breaks P4. |
| The rest of 845024e4 | As the table above says. It adds control of load, and no feature for users. | Unchanged |
| The checker's refoundings | **Looser** than at 252d2197: it took any of a key with a register. | It demands an outage during that key's time. Any outage of nodes counts, since a record may not say where it struck. No real run has been judged so yet. |
| Stranded mail | **Looser.** Four tests give a rescue first, which is the cost of [KN5](bugs/KN5.md)'s fix. | `TestAcceptedMailOutlastsALostQuorumAndAnExpiredKey` has an expected failure before the rescue. The model still expects the mail to wait. |
| [RV4](bugs/RV4.md), [HG116](bugs/HG116.md) | **Looser.** Each test had been inverted. | Both are open, with their expected failures. HG117's 503 was left. |
| The test of ranks | **Still looser** than at 252d2197, for a stream that is certified and not accepted. No promised order is excused. | Unchanged |
| Seeds 211 and 900299, and senders that never guess | **Still looser** as seeds. Scripts have each of the three cases. | Unchanged |
| `make heal`'s and HG100's expected failures | **No looser against a worse product.** At 252d2197 they did not bound the lateness either, and each run must still deliver everything. They notice a partial cure later. | Unchanged |
| CN1 at 4 Mbit/s | **No looser.** CI has one seed. Seeds 1 to 12 ran once, and all passed, in 15 to 28 s. | Unchanged |
| The forecast's | **Still looser.** Its errors are stated for 260 machines, and were for 500. It is no evidence of a pass. | Unchanged |
| The lab's delay line | **Looser** | A loss is drawn for each 16 KiB again. |
| The lab's repeated question, a twinned anchor, a lost call's third round trip, the README's 25 nodes | **Still slightly looser.** The README's test follows the default of `up`. | Unchanged |

After 845024e4 no test file was deleted, and no fault test's limit or seed was eased. These changes come nearest:

| Change | Verdict |
|---|---|
| `recordsKeepToTheirRetention` gets a receipt before records expire | **Slightly looser.** It no longer demands that an idle client erases by its clock alone. That is the price of erasing nothing early. |
| Tests of `send --lines` end their input with a newline | **Justified.** A pipe's last half line is now refused, which breaks such callers. |
| The simulator counts a pair's past streams for each grant | **As strict.** It follows the node's own key for them. |
| A firm's discarded letters are not owed | **As strict.** Only a new test discards. |
| A backup of a message to many | **As strict.** The content and the records are now one commit. The release's form is built by hand. |
| The promise of order between an identity's clients | **Narrowed:** it excepts different grants, and excepted only different keys. |
| The anchors that can fork an expired key | **Stated more widely:** three restored ones can too. |
| The simulator's restores, and its stale anchors | **Stricter** |
| `make test` runs four groups at once | **As strict.** Every stage runs, and three no longer use cached results. Tests with a real clock now share the cores. |

## A second reading, at 66d929e8

This review is model-labelled, and by reading alone. All other changed tests are as strict, or stricter.

| Change | Verdict |
|---|---|
| `sim --register` gives a rescue order after anchors have restarted | **Looser, by more than [HX2](bugs/HX2.md)'s cost.** Any restart counts, even one from before the key, and the order covers every stopped section. `finishUnaided` cannot tell that it was aided. This is still to be narrowed. |
| The limits on words leave out the README's known issues | **Looser,** by about 500 words, so that no limit keeps a bug off that list. |
| The open bugs that CI does not show ([KN16](bugs/KN16.md)) | **Fourteen more** |
| Random lists of partners | **Slightly looser:** none starts a line with a cell that begins with `#`, which is now refused. |
