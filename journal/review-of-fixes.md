# What the reviews of the fixes since 626e01b6 left over

Twelve independent tests tried to break the fixes on real processes, and read each test that had changed. The bugs that they found have [files](bugs/README.md). This is the rest.

## Tests that became weaker, and are yet to be restored

| Commit | Test | What it no longer checks |
|---|---|---|
| e3f99774 | The stored receipt of aae01a19 | It is unstamped, and now verifies only after `stamp`: see [HO1](bugs/HO1.md). |
| 0dd6a863 | `TestOperatorsFollowTheManual` | A waiting section may take five runs of `rescue`, and not four. |
| 2d059a66 | `hg5.py` | It may stop filling once one disk is full, and not two. |
| cc4f5966 | `TestSeeds` | Plain seed 211 still failed by [HG74](bugs/HG74.md), and left the list. A script shows that bug. |
| 9da49b74 | The turmoil fuzzer and the tests of hearsay | They now get rescue orders, which could hide a hang. |
| d7f8da08 | Both tests of fresh snapshots | A restore that the neighbours show in part. |
| 1f5ecfe3 | `TestMailMovesSoonAfterAQuorumHasRoomAgain` | A full member that still signs. |
| 0b9b4c1f | `hg57.py` | It was deleted, though it still failed in one run of two. A simulated test shows [HG57](bugs/HG57.md). |
| 0b9b4c1f | `TestAStrangerHandsInManyMegabytes` | A newcomer now counts towards its quorum. |

## Failures without a known cause

- A draft of [the mirrors](stamp-mirrors.md) only added idle frames to the simulator. `TestSeeds/6859` (an anchor stayed at an old key), `TestSeeds/306` (a section never split) and `TestLinksRideAlongOnceAfterAStrangersFirstMessage` then failed.
- With keys of 12 s and too few cores, one of 171 runs of `send --lines` with 6 MB got no acceptance for 60 s. Its key may have expired, but no log was kept.
- `TestABurstOnSlowerLines…` takes 29.3 s of its 30, so a change of the draw can fail it.

## Not tried by anyone but their author

The fixes of LO71, HG75, HG76, HG79, HG82, HG84, HG87, HG90 to HG98, HG101, WA61, WA62, AC1, OC1, DN1, RB9, CO4 and K45 had no targeted test by another.
The fixes of HO3 to HO6, LO3, LO4, LO12, LO18, LO26, LO30 to LO32, LO41, RV3, KN4, WA7, WA8, WA14, HO11, ST10, HG42 and HG43, and those of 5e60a440 in `recv` and in the node.
So were KN8, HG6, HG18, HG50, HG61, LO61 to LO65, and the fixes of what the last four reviews found. The fixes in readers met only a general load.
`tools/audit`, `tools/outsider`, the lab's checker and the vectors do not know the forms that streams and receipts take [after a gap](gaps.md).

## Leads about holders that return

| Lead | Outcome |
|---|---|
| A holder stays evicted once the section has forgotten its stream. One from a lost branch rejoins a minute before its mail is readable. | Both were [LO27](bugs/LO27.md), and have tests. |
| In the case of [LO64](bugs/LO64.md), a returned holder's mail was not listed within 180 s. | It spreads by anti-entropy, in which a member asks one fellow a minute. Eight runs on a fake clock took 2 to 182 s to reach a quorum of five, and eight took 10 to 310 s with 25. None lost mail. Nothing was changed. |
| With one old disk beside six empty ones, a stream is given up after a rescue. | That repeats in the simulator, if the old disk is out of reach for the first 40 s. The sender meets the gap before the holder has handed its mail back, and is told, truly, that a quorum has lost the stream. If the sender waits five minutes, the stream goes on and every check passes (5 of 5 runs). Nothing was changed. |

By reading, an offer of over 4,096 streams that their sources have all forgotten never ends, since a member keeps no more answers than that.

## Leads

- On a slow line with a queue of 3 s, a lone `recv` took 319 s for 1.5 MB. That was before the fix of [HG93](bugs/HG93.md).
- A sole anchor that has died must be started from its keys before its overlap ends, or its unsealed stamps are lost. Starting it then does save them, in the model. No successor can close its log for it.
- With 2,000 streams to a section that was down for 80 s, TypeScript reported only 236 of about 4,000 letters as accepted. That is one run, with no control.
- The seeds 1 to 1,200 of `--plain` all passed at e900ac60. At 500e625f one failed ([HG74](bugs/HG74.md)).
- `network stamps` turns from 7 to 0 when an overlap ends with no log closed. That was left, by reading: no log can be closed from then on, so the old anchors may go. It does not say that their last stamps have ended. That `revise` took a stale file was [WA68](bugs/WA68.md). It did refuse a negative overlap.
- At 256 kbit/s TypeScript sent up to three times more slowly after 1d436b53. By reading, a salvage still has a fixed time for each page.
- Two of 16,059 letters from six clients of one identity were falsely marked as late, before [WA57](bugs/WA57.md) was fixed. That run was not repeated.
- **A suspected loss that did not repeat.** In one of six runs at 290e017c, disks filled during leaves and joins. All eight members then stayed unready for 200 s, and one accepted message without a receipt was missing from two complete drains. Nobody checked that the test had freed the disks, and its script is gone.
  A new one had eight founders on disks of 130 MiB, four joins, four leaves and kills, while fillers took all the room on some or all disks. In ten runs, six before the fixes named here and four after, the members were ready within 9 s of the senders' end, and all 3,600 or so accepted messages arrived. Only ten of those had no receipt when their `send` ended.
  With the fillers left in place, the members stayed unready, as reported. Accepted mail may then wait, and a complete drain covers only mail with receipts. [HG108](bugs/HG108.md) keeps all members full without any filler, after a leave. Which of the two the first run met is not known.
- Once, two parts of a file whose sender had no store and was closed stayed listed after a complete drain. That is [by design](files.md#who-keeps-an-unfinished-file), and in the limits: a reader cannot know that the rest will never come.
- No independent test had hostile members on real processes.
