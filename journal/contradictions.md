# Where the documents contradicted each other

A list of the promises at 626e01b6 found seventeen pairs of statements that could not both hold. Each was settled at 290e017c, by reading code and bug files. Only number 6 got a new test, and no behaviour was changed.
Where a bug breaks the stronger statement, that statement stays, and names the bug. To reword it would have hidden the bug.

| | The stronger statement | Against it | Outcome |
|---|---|---|---|
| 1 | No stranger or hostile third stops a section. | A silent third at a restart; full disks | Kept, and broken by [BJ5](bugs/BJ5.md), [BJ6](bugs/BJ6.md), [K24](bugs/K24.md), [DX4](bugs/DX4.md), [RM1](bugs/RM1.md), [RM2](bugs/RM2.md) and [K30](bugs/K30.md). |
| 2 | After an error nothing is sent. | `ErrMaybeSaved`; refusals from `Accepted` | Cannot hold for a write that fails half-way, since that disk cannot record a retraction either. The promise now says so. `Accepted` only waits, after a send that succeeded. |
| 3 | After exit 4, send again. | A refusing node can submit later. | Holds. `send` exits with 4 only before signing, or once witnesses refuse the size or the signature. Other refusals of a signed message give 8. The API and the help now say so. |
| 4 | State needs no anchor. | Six hours away | Cannot hold: anyone may have an expired key's secrets. The promise now has the condition. |
| 5 | A rescue revives every section with a survivor. | `disputed`; old disks | Kept, and broken by [RB1](bugs/RB1.md) and [HG89](bugs/HG89.md). |
| 6 | `leave` succeeds only after a handover. | A directory from before joining | Kept. It was listed as a limit, and became the bug [WA63](bugs/WA63.md). |
| 7 | Mail stays readable without a quorum. | Often only by a salvage | Full proof cannot come from a third or fewer, who may all be hostile. The promise now names both proofs, and [KN5](bugs/KN5.md), [BJ6](bugs/BJ6.md) and [DK5](bugs/DK5.md). |
| 8 | An old disk catches up before it answers. | It confirms mail after 10 s. | It holds for votes, receipts and ends of drains, which an old disk could get wrong, and now names those. To forbid confirming would undo number 7 after a power cut. |
| 9 | A new device gets all later mail. | It could miss some. | Holds since [KN3](bugs/KN3.md) was fixed. |
| 10 | A sender with nothing unread may always send. | Crowded sections | True only of a mailbox's limit. The page now says so, and names [DX4](bugs/DX4.md). |
| 11 | No key is sent twice, and a 202 keeps trying. | `--key-log 2`; a later 422 or 404 | Kept, and broken by [KN12](bugs/KN12.md), [KN13](bugs/KN13.md) and [GS2](bugs/GS2.md). |
| 12 | Lost state costs only unaccepted mail. | The device's listing | The guide was wrong, as a run confirmed. A reader without state cannot be told from a further device, whose mail it must not take. |
| 13 | Exits 5 and 6 have one meaning each. | A corrupt store; an incomplete drain | The help now has both. New codes would break installed units and scripts. |
| 14 | `Section` verifies from the first key. | Only with `Walk` | The comment was wrong. A walk takes a minute for each year. |
| 15 | Acceptance comes apart after a second. | Up to 12 s | The comment was wrong. Its caveat about clocks went too, since [KN6](bugs/KN6.md) is fixed. |
| 16 | Nothing to tune; overload passes; sieges hold. | Collapses; missed bounds | Recovery is kept, and broken by [CO4](bugs/CO4.md), [CR1](bugs/CR1.md), [CA1](bugs/CA1.md), [AU1](bugs/AU1.md) and [LA3](bugs/LA3.md). The sieges' bound on p99 is called an aim that was missed. It has no bug of its own, and was not run again. |
| 17 | A receipt takes about 0.6 s. | Other medians | The README's "under 0.8 s" agrees with the median of 0.64 s. |

## The manual's commands

Those of the README, the guide, the API and the gateway's first examples were run at 290e017c, with the fleet of 2,000 devices. All worked, but for the guide's `go mod tidy`, which could not finish without the Internet. `--via`, proxies and salvage were not run.
One oddity was not traced: `send` called a file message 15, and `verify` called it message 14. `send` counts on across streams, which probably explains it.
