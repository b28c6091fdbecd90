# Old keys, and a verifier that they cannot fool

**Decision.** Keys expire after six hours. A node follows its neighbours' chains as they grow, and takes any other key only if live keys confirm it by a trail of vouches, or the anchors do.
This holds. [The table of keys](table-of-keys.md) and [first contact](first-contact.md) have since spared most verifiers the walk along the chain. A branch from an expired key now takes two trails ([K48](bugs/K48.md)). One from a live key [takes none](following.md).

## The problem

Members leave and keep their secrets. At 2% departures an hour, two thirds of a section are gone in 55 hours,
and a verifier may be weeks behind. If it holds only key K, it cannot tell K's real successor from one that a
kept quorum of K signed yesterday: both are valid chains. None of the systems that we read stops this with the
presented proof alone. The Safe Network took the first branch that it saw.

## The options

Only the last was built. The others were rejected by argument, and the odds are calculated.

| Option | Why not |
|---|---|
| Erase keys at handover, or forward-secure signatures | Nodes that crash or vanish erase nothing, and hostile ones will not. |
| Skip ahead while rosters overlap, as CometBFT's light client does | It spans two days at most, against weeks of staleness. |
| Keep one key, and reshare it | A kept quorum then signs as the *current* section, with no fork to notice. |
| Have every node follow every section | 2.2 links a second at 200,000 nodes is cheap, but a node that was off is stale all the same, and a client cannot do it. |
| Ask anchors about every key | It puts a few machines on the path of messages. |
| **Keys expire; follow neighbours; confirm the rest by a trail of vouches** | Needs clocks, and a checkpoint after more than five hours away. |

If every leaver turns hostile, a key that began with 8 hostile members of 25 has a hostile quorum after 6 hours
with odds of 3 in 100,000, after 12 hours 4 in 1,000, and after 24 hours 16%. So a key lives for 6 hours. A key
holds the digests of the statements that made it, so one confirmed key fixes its whole ancestry and the siblings
along it, and a trail's length depends on distance, never on staleness.

## Decisions inside the verifier

- **An invalid proof changes nothing.** `Add` first does everything that can fail, and only then accepts. The
  alternative was a transaction over the archive. The catch is a trail that starts at a key which the same proof
  brings, so such a trail is checked in hope, before it is known to be of use.
- **Following comes before the trail**, since the proof's own links may show that the trail's start has retired.
- **A link from the future waits** as a candidate. Calling it invalid would make a slow clock's mistake final.
  A live parent cannot have an expired child, since births never go back.
- **Two successors of a followed key are both refused**, until a trail or checkpoint picks one.
- **Evidence is stored only about accepted keys.** Anyone can invent a key and fork it, and would fill the disk.
- **Candidates are forgotten oldest first.** Evicting from whichever proof brought the most looked fairer (it was not built), but
  a pool filled once with single fakes would then starve every real merge for good. With age alone, a flood
  works only while it lasts, and since [EG6](bugs/EG6.md) it takes over a thousand hosts. A full pool of the largest splits measures 8.2 MB, and adds nothing to a proof with no news (0.12 µs).
- **A tip stays a tip when a link extends it.** Otherwise a fake child of each page's last key would send the
  prover back to the start, for ever.
- **A chain longer than the pool leaves a gap**, which is mended backwards by hash. Each candidate key remembers
  where it left the accepted branch, so dropping links does not hide that fork.
- **Heads may nest.** A key taken without its chain leaves the rest of its ancestor's prefix to that ancestor,
  which from then on counts as superseded.
- **A confirmed rival is held for good**, but only under its own prefix. Holding all under the forked key
  would let the founders' old secrets and one bad trail stop everything. [A rival now freezes nothing.](unchecked-proofs.md#one-line)

## What went wrong

**Paging never ended, on the first random history.** The prover does not ask for a wider scope if one of the
receiver's heads covers the part outside it. But the receiver listed only the tips inside its scope, so the prover
never heard of progress out there, and sent the same page for ever. Both now use one rule, `Known.describes`.

**The tests were weaker than they looked.** With 18 attack scenarios, four properties and a bit flipped in every
byte of a proof all passing, we broke the verifier by hand in 51 ways, and **21 went unnoticed**. Two would have been
serious: an expired followed key could start a trail, and `Backfill` could take steps that led to no accepted key.
With tests added, one survives: it removes a check that a second one repeats.

The first run of that experiment reported no survivors at all, in under a minute. The golden vectors happened to be
out of date, so every run failed for that reason. Check that the unbroken code passes.

**A fuzzer that did nothing.** `FuzzAdd` passed a minute's run having tried 22 inputs; Go appears to have spent the
rest minimising one. With `-fuzzminimizetime 10x`, which `make fuzz` now passes, it tried 847,000 in 45 s, and found nothing.
