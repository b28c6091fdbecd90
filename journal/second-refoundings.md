# No second successor by a refounding

**Decision.** A refounding that no person has vouched for at that time needs witnesses that are in every quorum: survivors for an early order, and anchors that remember for the register. Otherwise it waits for a person. `model/refounding_test.go` searches both rules.

## An order from before the expiry

The operators' word is about the time of the drafting. If the absent are a quorum by themselves, they can return and make a key that no survivor hears of ([HX1](bugs/HX1.md)).

| Option | Verdict |
|---|---|
| A quorum of the survivors vouches | It forks in the model with one survivor of seven, or five of 25. |
| More survivors than a restarted section can spare | Argued only. The partition can begin after the absent have caught up. |
| Each neighbour vouches too | Argued only. The partition can begin after a neighbour has confirmed the old key. |
| **Survivors that are in every quorum vouch, and none that has decided counts** | Chosen. No size up to 25 forks. With fewer, a person signs after the expiry. |

The command refuses at once in that case. An order that was taken and could never be carried out would mislead its signers.

## Anchors with old disks

Two restored anchors and one that was away are a quorum ([HX2](bugs/HX2.md)).

| Option | Verdict |
|---|---|
| No hearing decides until the anchors have copied each other | Argued only. A power cut beside one dead anchor would stop every revival. A revival needs a quorum of members that have caught up, which guards it, but not after a refounding ([HY1](bugs/HY1.md)). |
| A copy from any two others is enough | It forks in the model, since restored anchors copy each other. |
| An anchor is sure or not, for its whole run | Argued only. Beside a dead anchor, none would ever be sure again. |
| **Each anchor says since when it remembers** | Chosen. It cannot have forgotten an entry of a key that was made in its present run. |

If all three signers of an entry are restored, the key still forks, and the fork is reported. So it may if one hostile anchor lies to a restored one.
