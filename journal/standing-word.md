# One run by each operator

**Decision.** With `--wait`, `rescue` and `checkpoint` keep running, survey again, and sign what is needed by then, within what their operator has agreed to. Signatures meet at the anchors. Members and anchors follow the same rules as before.

## The problem

Signatures were for one state of a section, and operators are hours apart.

- An order for a `waiting` or `unconfirmed` section was void once its key had expired ([RS2](bugs/RS2.md)). `TestOperatorsFollowTheManual` needs five runs for that, and not three.
- Any order was void if one absent member came back, or if the members restarted. Among thousands of sections some always do.
- A checkpoint named one key ([HG116](bugs/HG116.md)).

## Options

| Option | Verdict |
|---|---|
| Each operator also signs, in advance, the order for after the expiry | It forks in the model. The absent return, the section goes on unseen by the anchors, and one hostile operator completes the order for old secrets. |
| The same, but a quorum pledges to the anchors, just before the expiry, to sign no link | Argued only. It seems safe, but needs a durable pledge in every handover, and takes away a section's last minutes to heal by itself. That is most of [the register](register.md). |
| Each operator also signs a refounding | Argued only. It warns readers of a loss that has not happened. |
| Each anchor acts on its own operator's word | Argued only. Three anchors must sign the same refounding, and members need a threshold to end a wait. |
| **The command stays, and signs only what a fresh survey bears out** | Chosen. |

A command that waits needs no file from the one before. It posts its drafts at its own anchor, which keeps them in memory and shows them to anyone. They are checked as those in a file are.
All commands choose the draft with the fewest absent, and then the oldest, so they meet within two surveys. After a whole order they leave a section alone for an hour, since a second refounding could split the anchors' votes.

That adds one field to two calls, and no timer, message or stored state to a node. The file stays, because released scripts pass it on and expect exit code 7. So `--wait` is not the default.

## What an unattended signature rests on

A person who signs after the expiry vouches that the key has no successor. A command has only its surveys, and after the expiry a quorum of old secrets can deceive one.
So a command that was started while the key was live goes on only if a quorum has shown it the key as stopped at least once an hour, up to and across the expiry.

`TestAStandingWordForksNoKey`, in `model`, has three honest operators and a hostile one (23,757 states). No key forks, and every run ends if the commands keep surveying. It forks if the command signs in advance, goes on after a gap, or counts a third's word as a sighting.

**It also forks if a quorum can turn within the gap.** The absent must then return in the key's last hour, the section must make a link that no anchor, neighbour or honest member shows to two operators' machines, and a quorum of the old members must be hostile within that hour.
A person's survey is deceived in the same way, but the person may know better. Whoever will not take that risk runs the command without `--wait`.

`checkpoint --wait` trusts the named node for a day. It signs a later key only if that node's history leads to it from the last that was signed.

## What still takes a second run

- A section that gets worse: more members are absent, so that it needs a refounding or waits for them too. Nobody but the last operator has vouched for those, and one operator must not be able to cut a roster down. The command says so.
- A refounding that was agreed to before the key expired, if under a third survive, or have decided on no successor ([HX1](bugs/HX1.md)).
- Operators who are over a day apart.
- A hostile operator can post drafts that heal nothing, as it could write them into the file. The others then pass a file without it.

## Runs

`TestOneRescueByEachOperatorIsEnough` has operators up to nine hours apart, members that restart, and one that returns. `TestScripts/rescue-wait` and `checkpoint-wait` run real processes.

From the manual, on twelve real processes with keys of 80 s: a section restarted beside two dead members, two operators signed before its key expired, and the third after. Each ran the command once, and all ended within 6 s of the third.

`-stopped-depth` switches a simulated network of sections of four off for a night. An eighth of them lose their quorum, and three operators come an hour apart, as scaled to keys of ten minutes. These are single runs, and the commands survey every 17 s.

| Sections | From the last operator until no section was stopped | The run, on one core |
|---|---|---|
| 8 | 17 s | 8 s |
| 64 | 34 s | 45 s |
| 256 | 50 s | 17 minutes, on a shared core |
| 2,048 | **Not measured.** It was stopped after five minutes, before the outage. | Many hours, by extrapolation |

With 256, four fifths of the run went to those 50 s. In the one stack that was sampled, a section was renewing its table of all the others. That work grows with the square of the sections, as in [CO4](bugs/CO4.md), and these runs put no price on CPU or on calls to the anchors.
