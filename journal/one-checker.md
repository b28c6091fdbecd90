# One checker for all runs on real processes

## The problem

Four programs judged such runs: `internal/lab/check`, `tools/audit`, `tools/outsider` and `internal/livetest/record`. They had three formats of record, three second implementations of the encodings, and four of the 30 s rule.
A change to a signed format had to be ported to three of them. Each had rules that the others lacked, so a run was judged by only some of the rules that its evidence allowed.

## Every rule of each

L is the lab's `check` with its `report`, A the old `tools/audit`, O the outsider, and R the recorder. The last column is the constant in `tools/audit/judge`.

| Rule | L | A | O | R | Now |
|---|---|---|---|---|---|
| An accepted link has a quorum's certificate | x | x | x | | `Chained` |
| It is valid by section 5 of protocol.md, in every copy | | x | x | | `Chained` |
| A chain leads to its parent | | x | | | `Chained` |
| It is no refounding, since no run orders a rescue | x | x | | | `Chained` |
| A chain leads to each key that a node trusts | x | x | | | `Chained` |
| Every proof that a node gives is valid | | | x | | `Chained` |
| A receipt is a quorum's, of the recipient's section | x | x | x | by counting | `Genuine` |
| It is for exactly the message that was sent | x | x | x | by `verify` | `Genuine` |
| So is an acceptance, of the sender's section, and it says `kept` | | x | x | | `Genuine` |
| A served run has a reader's attestation, and reaches it | | | x | | `Genuine` |
| The key of a receipt was live | x | x | x | | `Current` |
| So was that of an acceptance or a run | | unexpired | x | | `Current` |
| The sender did not know the key to be past its grace | | x | | | `Current` |
| Only what was sent to a reader is read | x | x | x | x | `Authentic` |
| It has its sender's signature | | x | x | | `Authentic` |
| What a sender was told is unsent is not read | | x | | x | `Authentic` |
| A key has one accepted successor, across hosts too | x | x | x | | `OneSuccessor` |
| No two keys of one generation overlap | at the end | in the chain | in statuses | | `OneSuccessor` |
| No key forks that attackers were not given | x | x | x | x | `OneSuccessor` |
| Evidence of a fork is sound, and each offered fork is shown | x | x | | | `ForksShown` |
| Mail with a receipt is read | x | x | | by each device | `Kept` |
| Unacknowledged mail is served by some survivor | | | x | | `Kept` |
| The last drain is complete just if the section has a quorum | x | x | | x | `Kept` |
| It was whole before the faults were lifted | x | | | | `Kept` |
| Mail needs no salvage while its key serves | | | x | | `Proved` |
| A letter is read once | x | x | x | but after a kill | `Once` |
| Letters are read in order | x | x | with no gap | x | `Ordered` |
| One Read call repeats, reorders and skips nothing | | | x | in a peek | `Once`, `Ordered` |
| Two messages do not get receipts for one number | | | x | | `OneContent` |
| A member that has caught up has what it or an earlier key signed | | | x | | `CatchesUp` |
| A complete drain has all that had a receipt before | | | x | x | `Complete` |
| Accepted mail gets a receipt, or is read | x | x | x | x | `NeverDropped` |
| Mail that is offered to the end is accepted | x | x | x | x | `Taken` |
| No honest Send is refused for good | | | x | | `Taken` |
| A receipt takes 30 s at most, outside outages | on its way | on its way | any | any, or its machine's | `InTime` |
| A waiting reader has its letter 30 s after that | | | | x | `InTime` |
| A schedule's shorter deadline holds | | | | x | `InTime` |
| A receipt under a key that the sender holds brings no old link | | x | | no link at all | `OnlyNew` |
| A proof has no link behind the heads that the request named | | | x | | `OnlyNew` |
| At the end each address has one section | x | | | | `Owned` |
| Rosters keep their least size | | x | | four | `Floor` |
| No node crashes; each probe, exit code and status is right | x | | x | x | `Right` |
| No host or planned message is missing, and the record ends | x | x | x | | `Whole` |
| A cut holds some mail up | | | x | | `Struck` |

The recorder's excuses stay: a restored sender may lose what it had only saved, and a rollback of every node may lose mail if the sender is told.
What only a harness can see, such as an exit code, the answer to a forgery or a `status`, it still compares on the spot, and records as `wrong`.
Two rules of the lab's `report` are about the attackers' own counters, which are in no record: that each attack fired, and that none got an honest signature.

## The options

- **Give the checker a decoder of its own,** and leave the outsider's formats alone. The client and its judge would then share nothing. But the old outsider shared them too, and this keeps three implementations. Not built.
- **Share one implementation,** `tools/audit/spec`. Chosen. The published vectors test it through the outsider's verifier, which the old audit's copy never had.
- **Put the lab's online check on it as well.** That would delete about 400 lines more. But that check takes the simulator's stamps for signatures, and judges each host's share in memory, and its verdicts were not to change just before the run on 1,000 machines. It stays. Its tests now pass each planted fault to the one checker too.

## Old against new

The old records were converted by a throwaway program, and judged by both.

| Records | Old | New |
|---|---|---|
| 11 of the outsider's, with 27,981 messages | All pass | All pass. The counts of deliveries, complete drains and links, and the longest wait, are the same in each. |
| One of those, with each of its 12 planted faults | 12 fail | The same rules fail. For an altered payload the old one also complained of the gap behind it. |
| 47 of `make record` and `make everyday` | 39 pass. Six have 19, 49, 185, 1, 161 and 1 complaints. Two of `roaming` miss its 5 s. | The same, with the same counts and longest waits |
| 3 of the lab's | One passes. Two fail P4, 353 and 1,580 times. | The same |

Rules that had never been applied to the outsider's runs held in all 11: the floor, and keys past their grace. The largest record has 198 MB, and takes 7 s.

Each writer then made new records, once each, on four cores, and all passed: the outsider's `crashes` and `sections` and a short `visit`, the lab's small workload, `four-sigterm`, `restore-all-four` and `OldFullOrNoDisks`.

## What did not work out

**The code did not shrink.** The guess was 2,500 lines. Without tests it lost about 170 lines, or 360 not counting comments and blanks, and the tests grew by about 300.
The judges overlapped less than their headings suggested: few rows above are in all four. The outsider's part had lines of 200 columns and no comments, and grew when it was written out. And the lab needs 130 lines to spell its books as events.
What is left twice is the fleets: the outsider and `make everyday` each build machines from namespaces.

**The outsider no longer plants twelve faults in each of its records.** That tested the checker, which `make test` now does on a kept record, with a violation for every complaint that the checker can make.
It also showed that a run had put the rules to the test. For that, a record with drains now fails unless some complete one had mail to look for, and some mail was looked for at the end.
