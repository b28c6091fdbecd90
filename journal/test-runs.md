# Runs of the tests, and tests that were replaced

This is history. [docs/testing.md](../docs/testing.md) describes today's tests, and [the open bugs](bugs/README.md) what fails today.

## Planted bugs

`make mutants` patches one line through a build overlay, so there are no switches in the production code. It fails if
the bug survives, if the tests fail with another complaint than the expected one, if they fail without the bug, or if
the patch no longer applies. The lists are in `internal/lab/mutants`.
The last whole run, at 1ca1501, missed 19, mostly because a later fix had become a second defence. Their tests have been mended, and each was then caught in a run of its own.

| Bug | Caught as |
|---|---|
| A quorum one too small | P1: an attestation that the section never made |
| Signing before the sync | P3: a signer had not synced the message; or P4: an outbox trimmed it before a quorum had |
| No expiry; no trail required | P2: a second successor was accepted |
| 27 rules of the closing state, such as reporting without sealing or before the sync, too few reports, or sweeping away a root | Tests in `internal/protocol/core`, in which a hostile member is played frame by frame |
| 14 rules of merges, such as yielding before the sibling has accepted, or a roster under its floor | The same, and tests of links and of proposals |
| Keeping reserves that give no Ready, keeping their Readies from the leader, or evicting one that is catching up | A section does not split, or a newcomer loses its place |
| The rules of tickets, such as showing a place before its slot is spent, or a seat that outlasts its ticket (`ONLY=ticket:`) | Tests in `internal/protocol/ticket`, and in the simulator |
| The rules of ranks and acknowledgements, such as believing one member, or ranking a delivered stream again (`ONLY=order:`) | Tests in `client` and `internal/protocol/core`: mail is read out of order, again, or not at all |
| The rules for old and empty disks, and for evidence under expired keys (`ONLY=fence:`, `qualms:`, `lapsed:`, `quarantine:` and others) | The tests of the bugs that they mend |
| Forgetting a lock on restart | `TestChaos` in `internal/protocol/agreement`, and not the simulator |
| Trimming without a receipt | P4: trimmed before a quorum had it; or a good message is then refused |
| Five ways to skip a check of mail or links; taking anyone's acknowledgement | P1: a forgery was stored or accepted; P3: unread mail was dropped |
| Signing two messages for one number | P3: both were certified |
| Keeping quiet about a fork | P2: nobody reports it |
| Never widening a question; letting junk crowd out its answers | P4: a message is late; a relay takes the junk |
| Each mechanism of the message path in turn, from forwarding a call to locating a section (`ONLY=path:`) | A test of that mechanism, in `internal/protocol/core` or in its own package |
| Letting a leader choose the next | Newcomers are never admitted |
| Always attaching the last link; answering without regard to what the asker holds | P5: a link was sent twice |
| Putting off the check of a page for ever; believing a stated joint key | A false certificate was taken, in the vectors |
| Admitting a key without its proof of possession; trusting a frame's certificates though their batch failed | The newcomer was taken; a false receipt trimmed an outbox |
| One allowance for all members; takeovers that hold up clients' rounds, or are drawn without regard to who brought them | Stuffers delay honest mail |

## Tests that were replaced

A fault test may only be replaced by one as strict, and someone who did not write the change checks that. [The journal](audits.md#since-the-first-version) has the verdicts up to 1d65570.
The changes from there to 8b21d23, most of which came with the new message path, and those from 3b016f3 to 2e8c327, were checked in the same way: the old test was run on the new code, or a bug was planted, wherever there was doubt.

**These are looser than what they replaced,** because the system no longer passes the old test. Each old demand but the benchmark's is also a test again. [K45](bugs/K45.md) says which are still expected to fail, and what they find today. That of `claim_busy` is [LA5](bugs/LA5.md).

| Test | The old one demanded | What happened then |
|---|---|---|
| `TestAParcelThatIsOnlySlowIsNotSentAgain`, in `internal/protocol/core` | Two small packets while the receipt is late. | There are 8, which is the limit. The messages are still sent only once. |
| `TestStuffedOutboxesBuryNoAcceptedMail` | That 200 messages for a section that is cut off are all accepted within 30 s. | 23 are not, since the circuit breaker opens. The test first sends a burst, which widens the window. |
| `TestASlowSectionIsNotSentTheMessageAgain`, in `client` | One send, though the member is silent for 1.5 s. | There are 3, unless the member says to wait, as the test's now does. |
| `TestSyncsInTheBackgroundShareOneAllowance` | At most 31,024 messages held, while mail is also being taken over. | That gives 31,045. Takeovers are charged to other accounts, so the old limit did not allow for them. The test drops honest proposals. |
| `TestMembersSoonFeelAShortageOfCPUAndItsEnd` | That nine in ten of all nodes feel congestion within 15 s, though idle. | Only members that have work do. Reserves feel nothing, and delay on the links is no longer lag. |
| `claim_busy`, in `TestFalseReportsOfLoadAndJunkCostLittle` | A p99 of at most 1.5 times the healthy one, which is 0.87 s. | It is 0.90 s, and had missed by 3b016f3. The limit is now 1.05 times that under `boast`, or 0.95 s, and rises with whatever a badly placed leader costs. It still catches a breaker that opens on the claim alone. |
| `TestABusyMemberNeitherRacesNorBlamesALeaderThatIsLate`, in `internal/protocol/core`, since b9f6718 | That a busy member waits 19 s for a leader that still confirms packets, and then keeps it. | `TestBusyMembersLeaveALeaderThatGivesThemNoTurn` demands 15 s, and the leader is passed over. So [an honest one can be](path-attacks.md#what-credit-leaves-open). |
| `TestBusyMembersTakeTurnsAtOverrulingTheirLeader`, since b9f6718 | That 24 busy members serve at most 5 calls themselves in 20 s. | They serve 24. |
| `TestABusyMemberBelievesItsLeaderButForOneCallIn20Seconds`, since b9f6718 | The times of the first two calls that a busy member serves itself. | Its successor checks the first, and that no second follows within 31 s of the calls. It does not check when the second comes. |
| `TestACalmMemberLeavesALeaderThatGoesOnSayingToWait`, from b9f6718 to 0f0a9ca | That a calm member leaves such a leader after 14 s. | It is back, and passes. |
| Three tests in `internal/protocol/core/deposal_test.go`, as the review that found them wrote them | That neither a crowd nor one client's long runs have an honest leader passed over on full machines, and that a leader which dawdles is left. | They were added without those demands. The last is now met. |
| The certified cases of `BenchmarkPauseUnderJunk`, since bf2c15c | That 64 MiB, sent at once, get their receipts within ten minutes before the handover. | They are sent 8 MiB at a time, since with 25 members and a third hostile they did not. With none hostile they take 110 s. What is timed afterwards is harsher than it was. At a1b4f02 the old load did get them, in one run, and the pause was 0.7 s. |

**These are unchanged and pass, but no longer show what they did.**

- `TestStuffedOutboxesBuryNoAcceptedMail/stuff` passes without takeovers, though its other cases do not. `TestHandoversGoOnWithUnderAThirdOfEverySectionHostile/usurp` passes even if a leader can choose the next, which only a unit test now catches.

| Test | What it showed | What happens now |
|---|---|---|
| `TestAStrangerPaysForTheHandoversThatItCauses` | That one proof of work buys three handovers, and no more. | It runs for ten minutes, and a leaver may return after 15. So one ticket can buy three every quarter of an hour for a week, which the test does not reach. |
| `TestOnePauseDoesNotMakeANodeBusyAndSteadyWaitingDoes`, in `internal/protocol/load` | That one pause leaves a node calm. | It reads the steady lag, by which only batches and fetches of keys go. One pause of 0.5 s makes the node busy, takes its timeout from 1 s to 5.6, and keeps its peak from being calm for 22 s. |

Two more were wrong, and their checks are as they were. `TestLedgersConvergeInAnyOrder` stopped repeating its news when no mark moved, although bodies had been staged.
The control in `TestTheCheckOfDrainingTellsAnOverloadThatEndsFromOneThatLasts` needs hosts that never drain. Those that are 8 times slower now do, so its are 40 times slower.

The simulator also excuses two more states. Its operator signs a checkpoint when too few of a neighbour's members could vouch for a key, and not only when none could,
though still only after an outage that was too long to heal (seed 4487). And an attacker that was dismissed at the end of a run may come back honest, if a late link leaves its section without a quorum (seed 4403).

The check that each node is listed as it asked allows a node that has moved any of its former endpoints, even after a handover. Two of the tests of moves demand the present one.

Those from 5f18424 to 3b52689 were checked too, and 17 planted bugs that the changed tests answer for are still caught. These two need a word.

- **The quiet spell of P5 begins 0.75 s later**, since seed 388 failed. The old wait was wrong: it was exactly as long as news may wait for a frame, and that seed's sender had had its clock set back, which makes it run slow. The spell and its check are unchanged.
- **`TestMembersThatCannotJudgeANewcomersWorkDoNotHoldUpALink` went with proofs of work.** `TestMembersThatCannotJudgeANewcomersTicketDoNotHoldUpALink` has its place.

**These had become looser, and are restored.**

- Six tests of silent reserves and of dismissals were deleted unnoticed in e13e3fb, by a new file of the same name. They are back unchanged, and pass.
- A message gets past two silent relays within 1 s again, and the next takes two relayed packets. A relay whose next hop is lost again sends a recent packet another way at once, now to two members.
- The message after the one that met silent relays follows at once, and not 15 s later. The packets that ask after a slow parcel are counted again.
- The case of a restarted leader is back in `TestWithRepliesFrozenANodeSendsNoMoreForALargerBacklog`, and so is `TestAReaderGetsItsMailOnceAfterWitnessesHaveFailed`. Both had been dropped with no reason given.
- The times at which the Go client calls members that say to wait are exact again, and a liar again holds up as many of the TypeScript client's streams as there are members.
- The simulator again catches two bugs in takeovers (`make mutants ONLY=orphaned`). `TestAFalseReceiptReleasesNothing` no longer depends on a takeover, so the stuffers' tests do that.
- No coordinator died in `TestMailGetsPastBlackHolesThoughItsCoordinatorHasGone`, even in the first version, since its sender had not found its section. One does in a second case.

Three tests of relays start on a path that has been used, since the first parcel takes one hop more while the leaders are not yet known.
The tests of datagrams, lingering, hubs, lanes, lean rounds and the second try for a joint signature went with those mechanisms. What they protected is tested by `internal/daemon/transport`,
`TestMessagesCrossLongPathsWithUnderAThirdOfEverySectionHostile`, `TestNothingThatAMemberSaysPutsOffTheOthersTurns` and `TestAMissingShareCostsOneList`.

## Figures

### Attack scenarios at full size

`go test ./internal/lab/sim -long`, seed 1, at 14e04d9. All passed. In the first four, 8 of the 25 members of every section
are hostile, everyone starts ten links behind on distant sections, and each of 84 messages must have its receipt within 30 s.
The tree of a long path also has shorter detours, which late retries may take.

| Attacker | Network | What it did |
|---|---|---|
| `silent` | 1,975 nodes, 13 sections crossed | Dropped 9,409 packets. |
| `black_hole` | The same | Sent 9,025 floods of answers, and 58,034 spent copies. |
| `forge` | 550 nodes, 7 sections crossed | Sent 102,432 false proposals, 7,785 parcels and 120,953 proofs. |
| `old_key_fork` | The same | Sent 59,190 false proofs, 37,290 of them pages of an endless branch. Every fork was reported. |
| `forge`, exactly a third | 4 sections of 30 | Sent 60,030 proposals, 52,695 receipts and 2,257 parcels. None was accepted, and all 821 real messages had receipts. |
| `equivocate`, 8 of 25 | 2 sections | Sent 39 rival successors, and drew 2,766 votes for rival messages. No number was certified twice, in 17 handovers. |
| `lie_in_sync`, 8 of 25 | 2 sections | Had 4,469 invented boxes fetched, and spoilt 1,739 pieces. Nothing was lost in 14 handovers. |

### Honest mail under attack

The scenarios of `abuse_test.go` have four sections of 25, each with the same attackers, and round trips of up to about 200 ms. For 40 s
honest clients send 8 messages a second, and as many come from clients that hostile leaders favour. These are the seconds from an honest
message's posting to its receipt, at the 99th percentile of 320, at ef927ff. `make test` runs seed 1, and `-abuse-seed` picks another. Misses are in bold.

| Attacker | In each section | Seed 1 | Seed 2 | Seed 3 | Limit |
|---|---|---|---|---|---|
| None | | 0.56 | 0.88 | 0.56 | |
| `censor` | 1 | 4.0 | 3.1 | 3.4 | 5 |
| `dawdle` | 1 | 4.2 | 4.0 | 4.1 | 5 |
| `never_relay` | 1 | 3.9 | 3.6 | 3.3 | 5 |
| `claim_full` | 1 | 2.1 | 4.4 | **5.3** | 5 |
| `raise_lag` | 8 | 0.56 | 0.84 | 0.58 | 1.5 times healthy |
| `hide_lag`, on hosts with half the CPU that the load would take | 8 | 3.0 | 3.7 | 3.5 | 1.5 times 4.6, 5.9 and 5.7, which those hosts give with no attacker |
| `claim_busy` | 8 | **0.95** | 0.88 | 0.83 | 1.5 times healthy |
| `junk_parcels` | 8 | 0.60 | 0.77 | 0.62 | Healthy, and a round trip |
| `black_hole` | 8 | 4.6 | 4.5 | 4.3 | 30, for every message |
| `greet_idle` | 8 | 4.4 | 4.2 | 4.3 | The same |
| `drop_half` | 8 | 6.0 | 5.0 | 6.0 | The same |
| `stall_clients` | 8 | 11.5 | 8.8 | 11.5 | The same. The slowest took 11.6. |

The limit of 5 s is for machines with CPU to spare. While it is scarce, members [wait longer](../docs/peer-protocol.md#8-timers) for their leader.

An honest node should need at most 1.5 times the CPU while mail is dropped. It took **1.5 to 2.1** times with `black_hole`, `greet_idle` and `drop_half`.

The cost of `claim_busy` is that of a leader which is not central, and not that of its word: `boast`, which only claims the best score, gives the same figure.
So `make test` holds it to 1.05 times `boast`, and the old limit is [LA5](bugs/LA5.md). At this load no circuit breaker
opens. The word would matter on a deep prefix or under heavier mail, and that has not been measured.

**Hostile leaders are replaced.** With 8 of 25 claiming the best score, and 40 messages a second from their own clients, at most a tenth of the honest members may follow one after two minutes (`TestHostileLeadersAreReplacedWithinTwoMinutes`).
At seed 1, p99 in the third minute is 0.6 s with `censor` and `never_relay`, 0.7 with `claim_full`, and 1.2 with `dawdle`.

### Simulator campaigns

| Seeds | Faults | Outcome |
|---|---|---|
| 1 to 500, at 5147535 | All seven attackers, with joins, leaves, merges, kills, partitions and cheating senders | 497 passed and none failed; in 3, a section lost its honest quorum, which is beyond the assumptions. 16 simulated hours, 117,496 messages, 12,194 handovers, 623 attackers. |
| 1 to 10,000, at 4717605 | Drawn from each seed, attackers included | 9,978 passed, 19 went beyond the assumptions, and 3 stalled. |
| 1 to 10,000, at 59472ec | The same | 9,968 passed, 22 were counted as beyond the assumptions, and 10 failed. Eight were one bug, since fixed: a newcomer that never got in. |
| 1 to 10,000, at ee6afd7 | The same | 9,980 passed, 18 went beyond the assumptions, and **2 failed**. Both are fixed. Ten of the 18 were [the protocol's own doing](simulator.md#staying-within-the-assumptions). |
| 10,001 to 23,000, in five parts from ca0bb57 to 43aed72 | The same, with a stricter operator | **10 failed**: five on P5, and five [stalls](bugs/earlier.md#stalls). All now pass. One of P5 (11597) was never diagnosed. |
| 1 to 6,000 and 1 to 4,724, from 82543ea to ab04230 | The same | **4 failed**: three stalls, since fixed, and one fault of the check. |
| 4,501 to 10,000, at 7483939 | The same | All passed. 3 outran the assumptions, and passed with fewer faulty nodes. |
| 1 to 4,500, at 7d5a6ba | The same | **1 failed**, since fixed. 2 outran the assumptions, and passed with fewer faulty nodes. |
| 1 to 10,000, at 4600c6a | The same | **2 failed**, both stalls after a key had expired, and both since fixed. |
| 1 to 10,000, at 58cae0c | The same | All passed. 4 outran the assumptions, and passed with fewer faulty nodes. 336 simulated hours, 3.1 million messages, 242,407 handovers. The scenarios at full size passed too. |
| 1 to 10,000, at ba76291 | The same | **1 failed**: the last node of a network left with its mail. It is fixed. |
| **1 to 10,000, at 5e55995** | The same | **All passed.** 3 outran the assumptions, and passed with fewer faulty nodes. 348 simulated hours, 3.0 million messages, 176,154 handovers. No seed lingers. The scenarios at full size passed too. |

All of those used the plain draw, with no more attackers in the whole network than its smallest section can bear, and counted a seed that needed the dead raised as a pass.
[The journal](stronger-tests.md#figures) has the first runs of the present draw. [The last campaigns](#open-failures) are below. At 8588be5, of seeds 1 to 800, 796 passed, one needed dead nodes raised, and **three failed**.
Two were [junk in the cache of parcels](parcel-cache.md), and pass now. The same seeds at 3fa6a5d, with a smaller cache of parcels, failed only in 693. All 48 seeds of `sim --overload --seeds 1-48` drained.

### Real processes

These ran on the new message path, each alone on a virtual machine. [performance.md](../docs/performance.md) has the runs under overload.

| Workload | Commit, cores | Outcome | Delivered | Slowest |
|---|---|---|---|---|
| `blackout` | 3fa6a5d, 4 | Passed | all 3,956 | 21.3 s |
| `harsh-churn` | 3fa6a5d, 8 | Passed | all 14,526 | 13.9 s |
| `harsh-outages` | 444d46f, 8 | Passed | all 14,349 | 61.4 s |
| `reshape` | 444d46f, 8 | Passed, with 4 splits and 4 merges | all 17,953 | 5.7 s |
| `harsh-attack`, three times | 3fa6a5d, 8 | Two passed, and **one failed** | all 10,764 in each | 43.4, 39.5, 45.7 s |
| `harsh-attack`, three times | 8588be5 and da64fee, 8 | One passed, and **two failed** with 44 and 100 late | all 10,764 in each | 39.3, 51.9, 62.1 s |
| `harsh-attack`, twice | 26a0d9c, 8 | **Both failed**, with over 1,000 late | not all, in one | |
| `stale-storm` | f6b602c, 32 on [a host that was short of CPU](performance-at-626e01b6.md#catching-up) | Passed its check, but **missed** its p99 of 1 s with 9.5 s | all 9,085 | 14.1 s |
| `stale-sections` | The same | Passed its check, but **missed** its p99 of 2.5 s at first with 20.5 s, and of 1 s after 30 s with up to 1.2 s | all 8,998 | 23.4 s |
| `stale-storm`, with 1,200 nodes and 300 messages a second | The same | **Failed**: it collapsed, and was stopped unchecked | 4,207 of 26,065 | over 180 s |
| `stale-sections`, as large, with half the sections stale | The same | **Failed** in the same way | 867 of 22,740 | over 100 s |
| `stale-storm` with 400 nodes, a second time | f6b602c, 32 on a quiet host | Passed, with a p99 of 711 ms. The other three were not run again. | all 9,085 | 2.5 s |
| `steady`, [cut to 130 s](earlier-figures.md#under-churn), three times | 7c7488d, 32 | Passed | all 12,954 in each | 1.6, 1.5, 1.6 s |

The rest are of the first version. These are all its runs of `make workloads` and `make overload` since hubs and cheaper handovers, with default settings, on one machine that also did other work. Most shared their cores with up to four
other runs. The slowest receipt includes any outage that it waited out. **None tested `--linger` or datagrams**: the lab's nodes on one machine [never open a flow](datagrams.md).

| Workload | Commit, cores | Outcome | Delivered | Slowest |
|---|---|---|---|---|
| `faults` | a4a81c2, 14 | Passed | all 16,510 | 31.2 s |
| `harsh-churn` | a4a81c2, 14 | Passed, though `stale` filled the cores for its last minute | all 14,526 | 25.8 s |
| `harsh-outages` | a4a81c2, 18 | Passed | all 14,349 | 55.7 s |
| `harsh-attack` | a4a81c2, 18 | Passed | all 10,764 | 36.6 s |
| The same three, without resends | 5e55995, 18 | Passed | all | 19.6, 51.8, 43.3 s |
| `make overload` | a4a81c2, 4 | Passed, in 83 MiB | all 29,251 | 13.0 s once accepted |
| `kill-12` | a4a81c2, 4 | Passed | all 779 | 0.3 s |
| `kill-8` | 5e55995, 18 | Passed | all 3,062 | 0.4 s |
| `blackout` | a4a81c2, 4 | **Failed**: 75 were late, with the cores full. Not run again. | all 3,956 | 42.0 s |
| `blackout`, on older code for comparison | 336289d, 4 | **Failed**: 763 were late. | all 3,956 | 52.1 s |
| `reshape` | a4a81c2, 14 | Passed, with 6 splits and 5 merges | all 17,953 | 3.3 s |
| `in-flight` | a4a81c2, 4 | Passed | all 6,534 | 155 s |
| `stale` | a4a81c2, 14, half the time beside `harsh-churn` | **Failed**: the cores were full for 160 s, 11,322 were late, and 1,030 of 2.3 million links were repeats. | all 18,304 | 159 s |
| `stale`, after [a fix](proofs.md#serving-a-long-chain) | 5e55995, 18, alone | Passed, with no repeats. The cores may have done more for that than the fix. | all 18,304 | 9.9 s |
| `partition-halves` | a4a81c2, 8 | Passed | all 8,449 | 310 s |
| `partition-no-quorum`, `-merging`, `-minority` | 5e55995, 18 | Passed | all 8,456, 9,388, 9,996 | 302, 304, 0.4 s |
| `sly`, and with `lie_in_sync` and `usurp` | 5e55995, 18 | Passed | all 1,736 in each | 5.0, 1.4, 0.4 s |

**Not run again:** `grow`, `stale-small`, `steady`, `TestASectionWithoutAQuorumFailsTheRun`, `TestThreeHostsWithNoController`, and the harsh workloads on 8 cores.
The power losses, partition and pause on 30 machines passed again at 5e55995, and so did `tools/audit` on their record: 5,984 of 5,984, the slowest in 15.3 s.
Of those at a4a81c2, only `stale` was run on later code. These runs came before:

| Workload | Where | Outcome |
|---|---|---|
| `faults.json` | 4600c6a; two machines of 8 cores | **Passed** on both: 16,510 of 16,510. [audit.md](audits.md) has three more runs, in a row. |
| `harsh-attack`, `harsh-churn`, `harsh-outages` | eae3b08; each on 32 cores of 4 machines | **Passed**, all three with and without resends. |
| The same six | 3e28b53; each on one machine of 8 cores | **Failed**, all six, with the cores full. Churn and outages delivered everything, up to minutes late. Under attack 9 to 26% had no receipt when the run gave up. |
| `partition-*.json`, with no resends | 4600c6a; 8 cores | **Passed**, all four. After five minutes apart, the slowest message had taken 312 s. |
| 30 machines: power lost on 6 and on 27, a partition with no quorum, a pause | 4600c6a | **Passed**: 5,984 of 5,984, the slowest in 20.3 s, outages included. |
| `make overload`, with a burst of 750 a second | 4600c6a; four machines of 4 cores | **Passed** on all four: no accepted message waited over 11.4 s, and no node took over 87 MiB. Before [a fix to the client](overload.md) it failed about every other time. |
| `make overload`, with the present 1,350 a second | efe2de2; 4 quicker cores of a busy machine | **Passed**, narrowly: 28.6 s of 30. On those cores the smaller burst was not three times what they carry. |
| `sly` with each attacker, `kill-*`, `blackout`, `grow`, `in-flight`, `stale-small` | 4600c6a; 8 cores | **Passed.** |
| `reshape.json` | 3e28b53 and 4600c6a; 8 cores | **Passed** the first, with 5 splits and 3 merges. **Failed** the second, with the cores full: all were delivered, but a tenth late. |
| `stale.json` | e96e2d5; 32 cores on 8 machines | **Passed**: none of 1.26 million links was a repeat, and proofs were empty from 140 s on. |

Earlier runs, and their failures, are in this file's history and [the journal of bugs](bugs/earlier.md).

### The latest runs on real processes

Each was run once, on a virtual machine of its own with 4 or 8 cores, with every answer checked.

| Commit | Passed | Failed |
|---|---|---|
| e13e3fb | `stale-storm` (p99 1,018 ms), `reshape` | `stale-sections` on 8 cores, which delivered 1,919 of 8,998 |
| ee781cb | `smoke`, `kill-8`, `kill-12`, `blackout` (4 cores), `collapse-pause`, `partition-merging`, `grow`, `reshape`, `in-flight`, `faults`, `harsh-churn` | `harsh-outages` |
| 3b52689 | The whole of `steady`: p50 455 ms, p99 549 ms, 1,038 ms in its worst 10 s, and 25.6 ms of CPU a message | `harsh-outages`, `harsh-attack` |

## Open failures

[The journal](bugs/README.md) lists every open bug, and some of those can lose mail or give a wrong answer. These are the runs that failed when they were last recorded. Those that name no bug have not been run since the latest fixes.

- **The campaign is not clean.** At 8b3ee76, which lacks only the last fixes to devices and the gateway, 7,163 fresh seeds from 410001 on ran: 7,152 passed, 5 needed dead nodes raised, and **6 failed**. None showed lost mail or a fork.
  Two missed P4's 30 s beside a hostile third: 413452 is [SD2](bugs/SD2.md), and 416112, a merge after a power loss, looks like [SD1](bugs/SD1.md) but was not traced. Three repeated a link (411609, 412498 and 416661; [K43](bugs/K43.md)).
  In 413555 a newcomer that had changed its address twice was still a reserve beside a free seat when the run's 35 minutes ended. At ef927ff, 2,792 seeds from 400001 on had passed and 3 failed: two by SD1, and one by a fault of the check.
- **Nor is it with `--turmoil`.** At 8a0134e 1,084 seeds passed and 3 failed, two by [TT4](bugs/TT4.md), which is fixed. At 97832b4 1,080 passed and 2 failed. The rest of those repeated a link, though in seed 2805 the check had only read a disk that was put back after the question.
- **No fuzzer has had an hour of CPU.** At ef927ff the nine of the decoders, the chain, the agreement and the trees had 30 to 42 minutes each, and found nothing. The six of `internal/protocol/core` were stopped there by the fuzzer's limit of 10 s for one input, on starved cores, and those inputs pass. At 48f9e03 five of them passed ten minutes each.
  `FuzzSplice` **failed** there with the input 122: the machines never came to rest. Its network had dropped every `Fenced` and delivered the `Decline` in the same frame, which no connection can do. With those kept, the input passes.
- **A hostile leader that relays only its accomplices' mail keeps its place.** The rest takes seconds, and still meets P4. This is [LA2](bugs/LA2.md).
- **On full machines honest leaders are passed over** when a crowd or one client's long runs keep a member from its turn for 16 s. And on loaded machines a hostile leader can keep each member to one call in 16 s. [The journal](flow-control.md#what-is-left) has both, and the first is part of [K45](bugs/K45.md).
- **`harsh-attack.json` and `harsh-outages.json` fail on 8 cores.** At 3b52689 the first filled the cores for good: 2,198 of 10,764 messages had no receipt and 1,336 were unread when it gave up, so **that run does not show that its mail was safe**.
  It had failed about every other time before. The second delivered everything, but 563 messages late, and 748 at ee781cb. It had passed once at 444d46f, on another machine. The first is [LA3](bugs/LA3.md).
- **On six cores `harsh-outages`, `reshape` and `harsh-churn` without resends fill them, and fail.** `partition-no-quorum` failed once, which fits [WL1](bugs/WL1.md). [The audit](audits.md#the-workloads-and-full-disks) has the runs. On sixteen the first two passed, at ada2a25.
- **On 2,000 simulated sections an overload collapses, and so does one hot section.** Goodput falls to a sixth or a quarter of what it was within 20 s: see [the journal](scale-runs.md#2000-sections). On 63 sections [the cause is too large a window, and takeovers](flow-control.md#many-sections-on-few-cores). The hot section's is not known.
- **The new message path fails some tests that the old one passed** ([K45](bugs/K45.md)), and [their replacements are looser](#tests-that-were-replaced).
  Of 200 messages for a section that is cut off, up to 6 wait for the healing, where none did. A member that is silent for 1.5 s makes a client send three times, where it sent once.
- **When 5% of 6,000 nodes go dark at once, p99 over the next 20 s is [2.5 times the healthy one](detours.md#measured).** With as many silent from the start it is 1.05 times. Neither has been run on 2,000 sections.
- **Several floods more than double honest p99 in a section with no delay**, and `idle-reads` did so with real round trips too. [The journal](quotas.md#where-the-tails-come-from) has the causes.
- **A late renewal shortens the outage that heals by itself** (seed 5988 at c3d1e6c). A key that lives 120 s and is renewed at 30 s was still in use at 47 s, in a section with a hostile third. A partition of 73 s then hid its successors from the other section and the only anchor.
  It expired 0.4 s after the partition healed, when 6 of that section's 30 members had caught up. The rest could verify no receipts from next door, and nobody could vouch for the new key, so it takes an operator's checkpoint. Later builds draw another run from that seed, but the cause remains.
- **A burst stalls the mail on full machines before it drains, and so does the catching up of sections that are all stale.** These are [CR1](bugs/CR1.md) and [CO4](bugs/CO4.md), and `make collapse` runs their workloads.
- **P4 needs spare CPU.** Receipts come late when everyone catches up at once on too few cores. With 1,200 real nodes on 32 cores of a busy host, both stale workloads [collapsed](performance-at-626e01b6.md#catching-up), and their answers were not checked.
- **No large network has run the new message path on real machines.** With the old one [50,000 nodes collapsed](scale-runs.md#how-50000-nodes-fell), and their mail could not be read back.
- **A censoring leader and a merge under siege can together pass 30 s.** In one run a message waited 20 s for the leader, and then 7 s while its section had yielded. That seed no longer draws the same run, but the cause remains.
- **A section that carries 2,000 messages a second stalled for 5 s at a handover**, before the throttle came to give certified mail back, and [some ways to lengthen the pause remain](junk.md#what-is-left).
- **A section without a quorum** ([K3](bugs/K3.md)) serves its mail, but every drain there ends as incomplete. The simulator fails any run in which a complete drain lacks mail that had a receipt when it began. After a seal, with an expired key or with a third or fewer left, that mail is [proved only by its senders](../docs/security.md#mail-without-a-quorum).
