# Modelling the handover

**Decision.** The handover is searched in full with an ideal agreement, and the same model is then played in seeded games
with `internal/protocol/agreement` in that place. Evidence, its expiry and the table of keys are part of the state.
[model/README.md](../model/README.md) has the claims, the sizes and the planted flaws. This holds.

## The problem

The first model of the handover held in 1.8 million states, and one member could still stop a section for good. It assumed that an
entry's evidence always verifies, and that was the very thing that failed: a message whose certificate had aged could
never be proved again, and blocked every report that held it. The new model finds that wedge among 5,909 states once the
rule that cures it is off, and the wedge by a birth in the future among 5,534.

## Options

| Where the agreement comes from | Cost | What it can miss |
|---|---|---|
| Its hand-written model, inside the search | That model alone has 155,106 states for two rounds and two values, and the handover's would multiply them. We did not build it. | Whatever the real code does differently |
| Ideal, inside the search | 0.7 million states for ten cases, in about 13 s | That the real one offers no more than the ideal one allows |
| The real code, in seeded games | 500 games in about 3 s | Rare orders: two planted flaws took over 1,200 games to show |

We use the last two, since each covers the other's gap. They share every move but the agreement, and the games must find the same planted flaws.

## What it found

- **The reports must be joined all at once.** Suppose a captured source certifies two branches. One report has acknowledged the first message of one
  branch, a second holds the other branch, and a third holds more of the first. Joined in that order they lose the acknowledgement,
  so the union does not cover the first report, and members refuse an honest leader's proposal. The same happens if the leader holds the
  second branch, and leaves out the first report because its own state covers it.
- **An absorption must be checked against the yielded root itself.** A member can seal before it sees the yield, so no report implies it.
- **Evidence must be judged by the root's table**, and not by a member's own, which moves while it serves.

## Our wrong guess

We first had no signed reports. Each member prevoted only for a root that covered its own frozen tree, so a quorum of prevotes was
the quorum of reports. The model said that this was safe and always finished, because it asked only whether the honest could finish
once the liar was silent. A liar that stays can fill each leader's quorum with fresh reports of its own, and leave an honest member
uncovered in every round. So there is now a claim that no report makes a member refuse an honest leader, and the old rule breaks it in five moves.
