# What the reviews of the fixes since 626e01b6 left over

Five independent tests tried to break the fixes on real processes, and read each test that had changed. The bugs that they found have [files](bugs/README.md). This is the rest.

## Tests that became weaker, and are yet to be restored

| Commit | Test | What it no longer checks |
|---|---|---|
| e3f99774 | The stored receipt of aae01a19 | It is unstamped, and now verifies only after `stamp`: see [HO1](bugs/HO1.md). |

## Failures without a known cause

- A draft of [the mirrors](stamp-mirrors.md) only added idle frames to the simulator. `TestSeeds/6859` (an anchor stayed at an old key), `TestSeeds/306` (a section never split) and `TestLinksRideAlongOnceAfterAStrangersFirstMessage` then failed.

## Not tried by anyone but their author

The fixes of HO3 to HO6, LO3, LO4, LO12, LO18, LO26, LO30 to LO32, LO41, RV3, KN4, WA7, WA8, WA14, HO11, ST10, HG42 and HG43, and those of 5e60a440 in `recv` and in the node.
`tools/audit`, `tools/outsider`, the lab's checker and the vectors do not know the forms that streams and receipts take [after a gap](gaps.md).

## Leads

- In 1 of 4 runs of the case of [LO64](bugs/LO64.md), the mailbox did not list a returned holder's mail within 180 s.
- A holder that returns stays evicted once the section has forgotten its stream (3 of 3 runs, no control).
- A sole anchor that has died must be started from its keys before its overlap ends, or its unsealed stamps are lost. Starting it then does save them, in the model. No successor can close its log for it.

## Costs

The fixes on the message path have no timings here yet: 819f8859, 43dad7e6, a02620ed, 75ae9b7a, b50a1a72, e3f99774, c5e55417, 0588b43b, ef109e11 and 67e92001.
