# One order for every stopped section

## The problem

A section stops for good in three ways. Its key expires ([K26](bugs/K26.md)). It restarts beside five dead members, and waits for them ([BJ5](bugs/BJ5.md), [BJ6](bugs/BJ6.md)). Or it loses over a third ([K3](bugs/K3.md)).
A simulation of 8,000 sections, with 2% of nodes leaving each hour, gave these counts of sections that were still stopped after a week:

| Event | Stopped for good | Of those K3, BJ6, K26 |
|---|---|---|
| 10% off for 8 h | 4 | 0, 1, 3 |
| 20% off for 8 h | 488 | 9, 106, 372 |
| 40% lost | 6,168 | 5,694, 462, 12 |
| All off for 8 h | 8,000 | 407, 2,730, 4,864 |

K26 took `lanternet checkpoint`, with a trusted node in each section. BJ6 took a flag on a third of the volunteers' machines. K3 had no cure.

## Options

| Option | Why not |
|---|---|
| The sibling takes over | It forked with five liars and twelve members cut off, and the same outage strikes the sibling. |
| Anchors follow a link from an expired key by themselves, for a day ([revival.patch](revival.patch)) | Mail resumed in 24 s. But old secrets forked a section that was only cut off, with nobody's word given. |
| Anchors are spare voters in the agreement | It heals without people, in models. But it can end a drain early, and changes the agreement of every section. |
| Every verifier follows an expired key while an order names it | Two verifiers can then meet different links first. |
| Survivors hand over with a lower quorum | 61 places in the handover and in repair count quorums and witnesses. |
| Stopped nodes report to the anchors | If all do, that is thousands of handshakes a second where an anchor allows 50. If few do, a liar says who has survived. |
| **An order that lists sections, and online anchors that sign once** | Chosen. |

## The design

[The peer protocol](../docs/peer-protocol.md#rescues) has the rules. Three choices keep it small.

- **Verifiers accept nothing new.** A key after an expired one still needs a checkpoint or two trails. An order only tells the anchors that they may sign one.
- **The interim key is born expired.** A refounding changes the roster and nothing else: the birth, the root and the table's certificates stay. So the survivors close it by the ordinary handover, with ordinary quorums of the smaller roster, and the evidence for their mail still counts. With a fresh birth all that evidence would have lapsed at once.
- **The refounding's certificate is the online anchors' checkpoint.** Had the operators signed the link, an order for a section that then recovered would have been evidence of a fork for ever.

Lost members hand in mail as evicted ones always have. That needed no code.

**Readers.** With nine of 25 lost and eight hostile, no honest survivor need have signed a given receipt, so it is never known that nothing is missing. A drain that failed for ever would make the section useless. So it fails for four key lifetimes, and after that its promise covers only later receipts. The key carries the time, since a client that starts at a checkpoint sees no link.

`lanternet checkpoint` and `--without` stay: aae01a19's manual shows both, and each covers a case that an order leaves out.

## What failed

A sweep switched everything off at 85 moments of a merge, a split and a renewal, and a test does so at each kind of link. Three runs left a section stopped, all because the survey misjudged a link that few had heard of.

- It called the section disputed, since members that had decided could not show the link. Reports now name the decision.
- It took the state for lost, since no member had adopted the new root. A member that has decided holds it.
- It called the section silent, since only a leaver had the key, without its census. Only a refounding needs that.

Liars in the survey could have the operators asked to sign for a forged key, in two ways. `TestRescueForksNoKey` has both.

- One member showed a refounding of a live key, certified by anchors that may be retired. Only links from expired keys were doubted. Now refoundings are too.
- A hostile third that was most of the survivors showed a link, signed with the lost members' secrets. The order named it in place of a refounding. A majority must now also be over a third of the roster.

Both now end as `disputed`, so such liars can still keep a section from its rescue. Liars that also answer in the lost members' names are a quorum, and no survey can tell.
The command also named only the quorum of the survivors as the risk, 11 of 16, though 6 can fork the key.

A later review forked a key twice, though the operators' word was true ([RS1](bugs/RS1.md), [RS2](bugs/RS2.md)). Both times an order that was drafted while the key was live was used after it had expired. The word covers only the time of the drafting.

## Anchors that return

Two of four anchors that were off for a night never came back ([HG1](bugs/HG1.md)), and a long partition could not be healed ([HG2](bugs/HG2.md), [HG3](bugs/HG3.md)). An anchor with only expired keys needs a checkpoint, and too few were left to sign one.

| Option | Outcome |
|---|---|
| The anchor believes the two that stayed | Not safe. Two of four may be hostile, and an expired key's secrets are anyone's. They can show a false branch that looks just like the real one, and the returned anchor would be its third signer. |
| It also asks its former fellows | They are the holders of that expired key. |
| Sections keep a checkpoint ready | Chosen for lost stores. It cannot cover an absence: whatever the anchor signed before it left has expired. |
| Three operators sign one draft, kept while its key lives | That leaves five hours for three people. |
| **Each anchor takes a live key on its own operator's signature** | Chosen for absences. |

An operator holds the anchor's key, and could sign any checkpoint with it. So this gives nobody more power, and a checkpoint still rests on three anchors. An anchor that has been told follows the section from then on, so the next operator can come days later. Once three hold a key, the fourth catches up by itself.
A deceived operator now misleads one anchor, where it took three operators to mislead all four.

The survey doubts a link from an expired key unless most of that key's members have passed it. After weeks the only one that still answers may be the returned anchor. So the doubt is dropped if the anchors that stayed hold the key, or a neighbour has accepted it.

## Slow operators

An order now counts for a day. Two days were considered, but the wait for lost members runs from the drafting, and would be over before the refounding.

With nine hours between operators, the successor that an order named had expired before the third signature. The anchors confirmed it, and refused its successor, since it had been unexpired at the drafting ([RS2](bugs/RS2.md)). Every later order ended in the same way.
But a key that was agreed after its parent's expiry counts only by a checkpoint. If an anchor has run since the drafting, and first votes for that key when it has expired too, then that anchor has never helped to make it live. It then signs for one successor. Any two checkpoints share an anchor.
This does not see a `lanternet checkpoint` for the same key, signed by hand while the anchors were cut off. Do not use both commands on one section in one day.

`TestOperatorsFollowTheManual` sweeps eight faults and five placings of the anchors, on four sections under load.
`make open-bugs ONLY='Rescue_.*'` runs four causes on ten real processes in two sections. Two gateways send throughout, and all their mail must be read once and in order.

## Planned restarts

SIGTERM waits for a turn only while more members are silent than a restart can spare, four of 25. Turns at every stop would make the shutdown of a whole network take minutes.

The first version let members go at once, as many at a time as the third allowed. With five of 20 dead that is one at a time. Each restart reset that member's count of the silence, so no quorum ever reported the dead. The limit of 80 s came, the rest stopped together, and the section was stuck.
Now all wait a minute for the eviction first, which ends the wait after 42 s, and the limit is five minutes.
On real processes, six of 28 were killed and the rest given SIGTERM together. None of 700 messages waited over 2.4 s.

## Figures

On the simulator, with four sections of 25, from the order or the key's expiry until every stream had its receipts: 21 s with a fifth lost, 32 s with two fifths, and 23 s after all were off.
On 26 real processes in two sections, following the manual, no section was stopped 17 s after the order with two fifths lost, and 20 s after it when all had been off and a fifth stayed away.

The reviewer ran 54 processes in two sections, with four anchors, 30 letters a second, `--lifetime 4m` and `--skew 15s`. Twelve of 30 were killed, and three operators signed while the key was live. Mail resumed within 50 s of the time that the command had named, and the sections merged.
Then all were off beyond the key's life, and eight stayed away. The backlog was through 35 s after the order. All 54 had seats in the end, and 41,960 letters were read once and in order. But [no command reported the refounding](bugs/RS4.md).

Nothing was run with thousands of sections. [256 were.](standing-word.md#runs)
