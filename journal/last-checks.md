# The checks after the last fixes

These ran once each, at the same time on one machine of 32 cores, on the programs of 4b2c5a9b.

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
