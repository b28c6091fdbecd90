# The checks after the last fixes

## At e448849d

These ran side by side on one machine of 32 cores, with six or eight cores each, and the simulator on the rest. **No check found lost mail or a wrong answer, but three found late mail.**
The lists of promises, the scenarios and the checkers were [reviewed independently](changed-tests.md).

| Check | Outcome |
|---|---|
| [The stand-in on 500 machines](the-climb.md#500-machines-with-a-narrower-backlog) | Passed. |
| `make audit` | Passed: 5,354 of 5,354. |
| `make outsider` | **Failed.** Seven runs of eight passed. In `sections` a receipt took 32.9 s, in a merge with kills and power cuts, on cores that were 73% busy. All eight had passed at 5a82eade on a quieter machine. 16816792 missed in the same run, with 36.1 s, on an overloaded one. |
| `make record` | **Failed** in one scenario. In `TestHistoriesOfRevocableDevicesKeepThePromises/go-first` three receipts took up to 32.6 s. It was not traced. `TestUpKeepsItsMailHoweverItIsStopped` hung, since it had been started with SIGHUP ignored, and passed without that. |
| `make everyday` | **Failed** in two schedules of 31. In `hasty-upgrade` and `backups` the gateway's receipts took up to 37 and 41 s, as in [EV2](bugs/EV2.md). The same two had failed at e5838df9. With twelve cores to themselves both passed. |
| `make healing` | Its first node did not start, beside the other checks. Each in a network namespace of its own, all six scripts passed. |
| `make browser` | Passed, at 5a82eade. |
| 3,000 fresh seeds, from 420001 | 2,995 passed, one needed dead nodes raised, and **4 failed**. Seeds 420255 and 421076 have late mail, and 420787 and 422461 repeat a link. None was traced. |
| The scripts of the 87 bugs that were shown at 626e01b6 | 75 are right as they stand. LO18, WA24 and HG23 are right once their reader has `--confirm-all`. [HG11](bugs/HG11.md)'s mail now waits for a rescue, by design. Eight gave no verdict: WA8, WA12, WA16, HG6 and HG12 lacked `nft`, HG20 had no browser, WA11 expects a confirmation to a stranger, and HG14's full disk does no harm. |
| `make mutants` | [781 of 894 were tried,](planted-bugs.md) and caught. |

`make workloads`, `collapse`, `tipping`, `flat`, `full-disks`, `lifetimes` and `fuzz` were not run.

Earlier runs of `outsider` on overloaded cores found [CU1](bugs/CU1.md), [a fault in a new rule for load](late-mail-on-crowded-machines.md#the-first-version-broke-p4), and one in the checker's ending. In one more run, a probe of the API got no answer in time.

### Beside 252d2197

`steady.json` ran for 120 s on 32 quiet cores, by turns and with new seeds. Every run passed its checks.

| | 252d2197 | e448849d | Aim |
|---|---|---|---|
| p50 (ms) | 644, 650, 664 | 478, 483, 483 | |
| p99 (ms) | 1,372, 949, 1,038 | 523, 523, 523 | 500, and at most 530 |
| p99 of the first 10 s (ms) | 2,084, 1,577, 1,358 | 560, 1,038, 638 | 550 |
| CPU for a message (ms) | 53.5, 48.4, 50.5 | 34.1, 34.2, 35.9 | 22 |
| Largest node (MiB) | 58, 57, 55 | 58, 59, 60 | 64 |

## At 4b2c5a9b

These ran once each, at the same time on one machine of 32 cores.

| Check | Outcome |
|---|---|
| `make outsider`, `audit`, `record`, `full-disks`, `browser` | Passed. |
| `make everyday` | All 31 schedules passed. The two `restore-all-*` have each failed on earlier builds by [WA79](bugs/WA79.md), which is open. |
| The scripts of the 87 bugs that were shown at 626e01b6 | 85 are right. [WA16](bugs/WA16.md) is open. That of [HG14](bugs/HG14.md) gave no verdict, since its full disk no longer makes an acknowledgement fail. |

[The promises](../docs/promises.md) say which of these runs checks each, and which open bugs break it. [The cost](cost-since-626e01b6.md) has its own page.

## On earlier builds

| Check | Build | Outcome |
|---|---|---|
| 3,000 fresh seeds, from 700001 | 11efa1c0 | 2,990 passed, 4 needed dead nodes raised, and **6 failed**. None lost mail. [HG110](bugs/HG110.md) and [HG114](bugs/HG114.md) are fixed. [HG113](bugs/HG113.md), [HG120](bugs/HG120.md) and [HG121](bugs/HG121.md) were left open. Seed 702015 repeated a link, as in [K43](bugs/K43.md), and was not traced. |
| `make everyday` | 11efa1c0 | 29 passed. The others showed [WA75](bugs/WA75.md) and [WA76](bugs/WA76.md). |
| `make mutants` | b6d5171b | **Failed**: see [KN17](bugs/KN17.md). |
| `make fuzz` | 290e017c | Failed by a fault of its test, [LO73](bugs/LO73.md). Only that test was run again. |
| `make lifetimes` | 290e017c | Passed. |

`make workloads`, `collapse` and `tipping` were not run.

## The independent tests

Three tested the core, the clients and the operators' tools, and five tried to break the fixes. They found 21 bugs, of which 13 are fixed and two are fixed in part.
Nobody else has tried the fixes of HG112, HG122, WA72, WA73 and the last of LO74 and WA68, or checked the change to `TestTheAnchorsAreReplacedUnderLoad`.

They left these leads:

- With six of seven members restored and started seconds apart, the section waits for its operators ([WA78](bugs/WA78.md)).
- After a `state-lost` rescue, only one of four streams with missing mail was marked `lost`. For the rest the reader got the general warning.
- `rescue --dry-run` briefly said `state-lost` of a section that recovered unaided.
- After a block, 256 of a batch of 1,000 messages still arrived. The manual says "a few".
- A reply that was acknowledged under 626e01b6 gave 204 after the upgrade.
- By reading, a sender can keep a stream for good with one message in 48 epochs, and a revision that is signed with stolen offline keys stops an online `revise`.
- A sole anchor that is no founder and has lost its store cannot finish leaving ([WA63](bugs/WA63.md)). The cause is unknown.
