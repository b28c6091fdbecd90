# Independent checks since 252d2197

A model that wrote none of the product made these checks, on four cores of a shared machine. `make record` and `make outsider` ask for six.

## Runs before the new features

| Run | Commit | Outcome |
|---|---|---|
| `make everyday`, all but `backups` | c2308029 | 29 passed. **`roaming` failed:** the gateway's receipts took up to 9.2 s of its 5. Three other schedules, a sweep and builds shared the cores. |
| `roaming` and `backups`, with a core each | 399a55bc | Both passed. `roaming`'s slowest receipt took 4.7 s, so [EV2](bugs/EV2.md) stays open. |
| `make record`, two at a time | 632432c8 | All passed but **`…ThroughLeavesMergesAndSplits`,** whose receipts took up to 34.7 s. Its 77 nodes shared the cores with another scenario and a sweep. Nothing was lost. |
| That scenario, nearly alone | 399a55bc | Passed, with 3.0 s. |
| 600 confirmations through one gateway | c2308029 | 15 ms of CPU for each, from first to last. Its memory grew from 10 to 33 MB. |
| Uneven load from all clients, with restored gateways and failing stores | 2b7cadaf | 14,210 receipts and 2,975 confirmations under 198 faults, and nothing wrong. Four planted violations were caught. |

The last two are older scripts, whose readers now have `--confirm-all`. Their demands are unchanged.
In `TestUpKeepsItsMailHoweverItIsStopped` the run had inherited an ignored SIGHUP, so that round was ended with SIGTERM.

## The new features, from the manual alone

| Feature | Found | Held |
|---|---|---|
| `work`, `dead` | A job ran beside its orphan after a kill. A command that could not start buried every job. A grandchild held its group up. An empty `--group` was taken as none. | Bad flags, hostile group names, files, retries, no confirmation of a dead job |
| `send --to` | A restored mailing reached all 60 recipients twice. A list on standard input sent empty messages. | Seven kills in one mailing. After the fix, restores with files and with mail in between. |
| `sent`, `GET /v1/messages` | A withdrawal of a delivered key answered 204, and erased its receipt. | Pages, malformed filters, exported receipts |
| `name`, `map` | Nothing | CSV with a BOM, UTF-16, clashes with own names, a foreign `Host` |

All were fixed. [The sweep](sweep.md) found five more.

The changes to keys, the healing, handovers and guesses were only read, the last in its documents. One hole was found, by two readers apart: cbc49591 let a liar's `Confirm` end a standby's search, against P4. A holder that faces two members needs only one of them to lie. It was reverted. One hostile member can switch a section's quick failover off, with a large proposal every ten seconds. Mail then waits for a whole timeout, as it used to.

## Changed tests

| Test | Verdict |
|---|---|
| The check of new links ([SF1](bugs/SF1.md)) | It was looser, for an asker that is wiped and then restored. **Restored,** with a case that shows it. |
| The check of a twinned anchor ([HG121](bugs/HG121.md)) | Looser only for a node that counts as hostile, to which nothing is promised. Left. |
| The draw of `sim --users` | A restore now takes more nodes. The case that it no longer draws, of a reserve that keeps its disk, is a stated limit. Only a member's case has a test. |
| The lab's delay line | Each write still waits its whole delay, in order. A loss is now drawn for each write or 64 KiB, and not each 16 KiB, which flatters large messages on lossy lines. It ignores deadlines. |
| [WA61](bugs/WA61.md)'s script | The same demand. It only names the sender that may be confirmed to. |
| The tests of the gateway's backlog and journal, of signed roots, and of open rounds | As strict, or gone with their mechanism. |

A second reviewer, who had written none of them, read these later.

| Test | Verdict |
|---|---|
| `guess_attack_test.go`: the sequel's reader ([GU6](bugs/GU6.md)) | Stricter. The expected failure became demands on three kinds of claim, and the simulator has a real reader among members that serve the lowest rank. |
| The same: the rival of a clone ([GU7](bugs/GU7.md)) | As strict in its outcome. The old test signed the bad lift by hand, which no fix of a client could stop. The new one takes whatever a real client signs, and reads the mail. Its members are scripted. |
| `fake_marks_test.go` | As strict. `others` gives the same sums as before. The fake voters refuse what real ones do, but pass a message that they hold already, so only `core` and the simulator test the check at each vote. |
| TypeScript's `order.test.ts` | One test went with its mechanism, and those of the outcome stay. But the test of a rank from days ago was met by any call that learnt the history. **Made strict:** it now reads the receipt's lift. |
| The fake node's `History`, 05553780 | As strict. It refuses as `core` does, where it used to panic. |
| The `Once` client | **Looser.** It never guesses, so the half of all seeds that leave delivery to the section have only checked ranks. Only some seeds of `--turmoil` and `--users` lost a sender of accepted guesses. `TestAnAcceptedGuessArrivesWithoutItsSender` now does that with a faster clock, a dead member and a handover. A guess that is only certified is promised nothing. |
| The lab's spelling of a lift and a gap | As strict. It follows protocol.md, both are under the signature, and its test plants a fault in each. |
| Seed 211 | **Looser.** Its pattern is narrow, but the run ended after 111 s of its 191 s of faults. A second test now runs it without the deadline, until the stopped section's key expires at 260 s. [HG74](bugs/HG74.md) was not fixed: taking a seal back needs two phases and an epoch in three kinds of message. |

The fix of [GU9](bugs/GU9.md) changed tests too, and nobody else has checked those. Honest members that are behind now store any announcement, and not only a lift's, in `hidingRanks` and `TestAFurtherQuestionAboutARankWaitsForNoLaterMail`. The tests' repeats give their letter's rank. TypeScript's `flush.test.ts` calls `least` for what `follow` gave.

## Five limits, attacked again

[impossible.md](impossible.md) has the arguments. None of the five can be removed, but four can be narrowed.

| Limit | Attack | Outcome |
|---|---|---|
| [WA56](bugs/WA56.md), a busy copy | A reading deposes nobody, so a copy can read while it pauses. | Built. Only the outage is left. |
| [LM2](bugs/LM2.md), a reused pass | A restarted node need not refuse all readers for ten minutes. It can demand a pass that is dated after its start plus `skew`, and name that time as it refuses. | Not built. It changes both clients, fails if the node's clock goes back too, and the watcher can still use a pass first. |
| [LM3](bugs/LM3.md), an unwanted device | A rule cannot be taken back, but it can be followed. A refused reader can have a retraction accepted behind it, before it reports the refusal. | Not built. It needs a new kind of rule, and a reader that is killed before then is still listed. The limit only keeps mail. |
| [KN7](bugs/KN7.md), an addition that a restore undoes | A reader that has seen the longer list can tell that from a removal: the rule's stream has head 0, and no acknowledgement. It could add the device again before it acknowledges. | Not built. It leaves a device that is still joining, of which no running program knows. It would also bring back a removed device whose stream has been forgotten. `sim --users --seed 900299` still failed at 569e9def, and its check was left as it is. |
| [LM5](bugs/LM5.md), a sender's count | The sender could sign a running total into each stream. | That fails for a sender with no state, or one that never writes again. The argument from n bits stands. |

Seed 900299 was traced at 569e9def, and is just that limit. A device was added at 12.6 s, and all five members were put back to earlier disks at 14.9 s. The only listed device then acknowledged a letter, which the check still owed to the added one. The seed has since come to draw another run, which passes. `TestADeviceWhoseAdditionWasRolledBackIsToldWhatItHasMissed` has the case as a script. The check was again left as it is, so another seed may meet the limit.

None of the three narrowings is cheap. LM2's keeps a client with a slow clock from all members after a power cut, until it has learnt to date its pass ahead. KN7's would bring back a device that was removed, which is worse than the limit.

## After the last fixes

| Run | Commit | Outcome |
|---|---|---|
| `make outsider` | 4a784216 | All eight runs passed. The longest wait, in `sections`, was 26.3 s. |
| `make outsider` | 5cce6890 | Seven passed. **`sections` failed:** 3 of 2,791 receipts took 30.1 to 30.8 s, in a merge with kills and power cuts (seed 294524). The cores were 94% busy, and a sweep shared them. Nothing was lost. It was not traced, and not run again. |
| The sweep | 07072b29 | Nine new seeds passed, six with `-clocks`. Seed 1 failed in four of seven runs, [by its driver](sweep.md#what-it-found). |
| The sweep | 5cce6890 | Seed 1 passed six times, and two new seeds with `-clocks` passed. |
| `make record`: TypeScript; files, batches, leases and stamps | 5338a501 | Both passed. |

What [the promises](../docs/promises.md) and the guide say was covered thus:

| Promise | Evidence | Outcome |
|---|---|---|
| No forgeries; no silent forks; only new links, for clients | `outsider` | Held |
| Recorded, exactly once and in order; complete drains; never dropped | All three | Held |
| Within 30 s of a healing | All three | **Missed once,** above |
| A node with an old or empty disk catches up first | `outsider` | Held |
| A saved message outlasts a crash, and a failed one never leaves; order between devices; mail for each listed device; flushed mail does not come again | The sweep | Held |
| One key makes one message; whole files; a batch's order; one worker for a lease; stamped receipts | The sweep, `record` | Held |
| A group's order, the dead list, and the records of sent messages | The sweep | Held |

Not run on these commits: the rest of `make record`, `make everyday`, `make audit`, `make full-disks` and `make mutants`. So reports of rollbacks, `leave`, salvage, rescues, sending without anchors, overload and stale sections have no such check after the last fixes.
`outsider` and the sweep ran before the fix of GU8 and 48242fe2. The change to the sweep's driver in 5cce6890 has since had a second reader.

## The register, GU9, statements and idle mailboxes

A second model, which wrote none of these, read and attacked them at 5d8dbc8e, on seven shared cores.

| Subject | Verdict |
|---|---|
| The register | **Two ways to fork a key,** each with a restored anchor that had copied the others. [Both are fixed](register.md#what-an-attack-on-the-code-found), and were shown on four keepers and not on real processes. Reading found none by clocks, merges, splits, revisions or rescues. |
| A network without the register | It refuses entered links. **One hostile leader could make it sign a rebinding,** which is fixed. |
| The five scripts | They keep the demand for every letter, once and in order, and add a letter and two receipt files. Exit code 6 with its reason is how a reader is told of a refounding, so `b` and `c1` rightly demand it. `c1` and `c2` had 30 s, and now wait for the expiry, which is six hours by default. The design promises no more. |
| Their runs | `a1` healed in 5.7 s, `a2` in 3.0, `b` in 125, `c1` in 114 and `c2` in 87. |
| GU9's changed tests | As strict. `hidingRanks` and `TestAFurtherQuestion…` let honest members show an announced rank, as real ones do. TypeScript's old-rank test now looks at the receipt, and its flush test takes the lower of two ranks. The helpers for repeats now give `Rank`. Without it their older tests pass too, but for one whose fake plants an unchecked rank under the repeat's. The new vectors only add cases. |
| GU9 on real processes | Two sections of seven, with all four kinds of client, 14 restores and three lost states in 150 s: 8,057 receipts, and none lost, repeated or out of order. It lacked nine confirmations, and the three that it named were from a `recv` without `--confirm-all`. It had no liar and no fast clock, which only the simulator and the fakes have. |
| Statements | The bound holds for mail that the honest members have. **A liar that leads can keep a message from eight members, and pass on their statements.** In four simulated runs a simple liar then hid it for 24 to 48 s, and for 1 to 31 s from a reader that audits. One that chooses its statements could do so until all eight have repaired (argued). The manual now says so. No way was found to hide that a mailbox is read. |
| Idle mailboxes | No way was found to strand accepted mail, or to refuse a mailbox that is being read. **A gateway's key log and a dead list went idle,** which [is fixed](room-follows-readers.md#who-is-refused). The first was shown on real processes, before and after. |
| `rescue --wait` | It gives up no defence of the released command, which is still the default. The same quorum deceives a person's survey. But the person signs after the expiry, and may have heard by then that the absent are back. The manual's steps use `--wait`, and its risk is in the list of a rescue's. |

Of the 17 scripts that showed the losses, defaults and hangs found at 252d2197, 16 pass unchanged. `answers_grow` passes once its recipient has `--confirm-all`, which keeps its demand.

## Revoking a device

From the manual, at 4119a535, on seven real nodes and loopback. Each figure is one run of a command.

| Step | Time |
|---|---|
| `--grant`, `--join`, `--remove` | 72, 32 and 55 ms |
| A line, 1,000 lines and 20 MB to a device | 55 ms, 375 ms and 6.8 s. That file took 2.3 s from a device to an ordinary identity. |
| A device reads all those | 1.5 s |
| `--unlock` of 4,601 messages | 0.6 s |
| A drain that meets locked mail | 15 s, and exit code 6 |
| A device's gateway sends a line | 35 ms |

**Held.** A copy of the removed device could not read, send, discard, make rules or list itself, by the commands or the gateway. The commands were refused too while 1,224 letters flowed, two nodes returned with disks from before the removal, a third was killed, and the key changed twice. A reading that was open got no later letter.
The remaining device and a later one got all that mail, and the later one's order was checked. Old receipts verified. Six senders were killed in mid-stream and left four streams locked. After `--unlock` both devices had each stream whole and in order. Mail that came while no device was listed reached the next.

**Found.** [TH1](bugs/TH1.md) loses dead jobs. [TH2](bugs/TH2.md) stops a released reader. A released sender exits with 8, though its letter is recorded, and that letter stays locked after its upgrade until `--unlock`. A new device's first drain exits with 1 for mail that went before its grant. `mailbox` and `dead` told a removed device to "run it again", which is mended.

**Not tried.** Hostile members, several sections, splits and merges, and a thief that signs its own calls. The libraries were tried only by their own tests.

**Verdict.** Keep it, for mail. A work queue on such a device was not safe from its loss. TH1 has since been fixed, and this check not repeated.

## With devices, the register and the new healing

A third model, which wrote none of d564e58c..70ce26fb, made these runs once each. `make test` shared the cores for most of them.

| Run | Commit | Outcome |
|---|---|---|
| `make outsider`, its eight runs in seven lanes on 12 cores | 70ce26fb | All passed, and all 12,202 messages were delivered. The longest wait that counts was 17.1 s, in `sections`, whose slowest receipt took 31.6 s with an outage. The miss at 5cce6890 did not recur, and stays untraced. |
| `make audit` | 70ce26fb | Passed: 5,354 of 5,354, and 16.5 s. |
| The sweep with `-keys`, seeds 771301 and 771302 | 70ce26fb | Both passed. |
| `make record`: its eight tests that run in turn | f68a490f | All passed. |
| `make record`: its 18 long scenarios, three at a time | f68a490f | **Five finished,** and passed: wrong clocks; storms; a checkpoint; old and empty disks; leaves, merges and splits. The longest wait was 15.0 s. |
| `make heal` | f68a490f | All mail arrives. **The gate still misses,** as [CR1](bugs/CR1.md) expects, with no receipt in the worst first minute. |

Time ran out, so four scenarios were ended with no verdict: kills and pauses; files, batches, leases and stamps; a long outage with old disks; a sender with an old disk. The other 9 never began.
`make everyday`, `make healing`, `make full-disks`, `make mutants` and the other gates were not run.

| Promise | Evidence | Outcome |
|---|---|---|
| The five, the last for clients only | `outsider`, `audit` | Held |
| Complete drains; old and empty disks; splits, merges and the least size; a hostile third | The same, `record` | Held |
| Saved mail outlasts a crash; mail for each listed device; flushed mail does not come again; one key makes one message; a removed device can do nothing | The sweep | Held |
| Order and acknowledgements through lost state; wrong clocks | `record` | Held, at f68a490f |
| A lying forwarder, stamps, sending without anchors, rescues, overload, stale sections, the register | None | **Not checked** |

### Changed tests

| Test | Verdict |
|---|---|
| An idle identity's memory, from 512 to 560 bytes | **Looser, with cause,** and no fault test. It measures 486 bytes at d564e58c and 535 at f68a490f. `Identity` grew from 112 to 128 bytes, and `Stream` from 384 to 400, which is allocated as 416. The grant is already a handle of one word. The margin was 26 bytes and is 25. An earlier field [went into a map](client-core.md) to keep the old limit. |
| `make heal`, with three seeds | A stricter gate: the old seed stays, and each must deliver everything. But the early demand is an expected failure, which any one seed meets. So nothing would show that a good seed had come to stall. |
| `TestBatchesFollowUtilization` | **Looser.** Half-busy machines have 1,100 ms for a receipt, and had 700. That follows [a choice](utilization.md) of headroom over speed. The 700 ms hold at 30%, which is a new case. |
| The heap's budget | It follows the new rule. Its case of 30 MiB gave way to ones of 22 and 50. |
| Seed 211 | It draws another run, and must now pass. Two scripts keep HG74's expected failure. `…IsOnlyLate` no longer meets the stopped neighbour of its name. |
| `TestAnchorsWord` | Stricter: the former members now fetch fresh roots, and are refused after 2 minutes and not 11. |
| Mail with a way round, behind a hostile leader | Stricter: 10 s, from 62.5. |
| The lab's chains across hosts | As strict. A key counts only if certified links lead to it from the roots, and a merged one needs both parents. |
| The lab's last question, repeated for 3 s | **Slightly looser,** on many hosts only. A section may finish its handover in that time, where one host has always had 30 s. No message gains time. |
| The simulator's deadline with the register | Unchanged without it. With it, **wider than its cause:** the outage of one anchor restarts every message's 30 s, and too few anchors stop the time of sections that have not sealed. So this check would not see mail wait for anchors that it does not need. |
| `tools/audit` and refoundings | It now takes the refounding of a key that names a register, if that has expired and the anchors have signed. It does not ask why the key expired. |

The rest of the tests' changes were skimmed, and no other limit, timing, workload or seed was eased. Those of `model` and of the lab's reports and forecast were not read.

## Leads that were not followed

- In `sim --jobs --seed 2122` at f80a88cd, a reader that follows its mailbox had four of five answers, and waited for about a minute on two nodes that had lost power. Real connections are pinged, which the simulator leaves out.
- TypeScript's `close` hung once for 30 s in the sweep. 18 replays did not repeat that.
- `sim --register --seed 94033` fails at 5d8dbc8e, as did no other of 60 new seeds. The check for lapses runs 6 ms after a refounded section's link, which takes 20 ms to reach an anchor. The check was left as it is.
- In a second run of two sections of seven under faults, one node's admin port refused connections for the 200 s after its first fault, some 8 s after the founding. Its log was not kept. No mail of 13,662 receipts was lost.
