# Agreement on a key's successor

**Decision.** Members choose their key's successor by our own Tendermint at a single height, in which each message is the sender's whole status, so that the latest makes up for any loss.
This holds. Votes now go first to [one collector](cheap-handovers.md), and the value includes [the closing state](closing-state.md).

## The problem

About once an hour the 20 to 30 members of a key must choose its one successor. A third may lie, frames get
lost, and anyone may lose power between any two steps. The rest of the time it must cost nothing. The design
had already chosen our own Tendermint at one height, since none of the eight Go libraries read for it had the
right quorum, crash-safe votes and no idle cost together (quoted, not checked again).

The paper cannot be used as it stands. It assumes gossip: whatever one honest member hears, all will. It also
keeps every vote of every round, and all members start together.

## What was chosen

Only the first option in each item was built. The others were rejected by argument, and have no measurements.

- **A message is the sender's whole status**: its round, its votes there, and its best quorum as a certificate.
  Repeating the latest makes up for any loss, and a member keeps one status for each other member, so a flood
  of future rounds takes no room. The alternative, a log of votes with acknowledgements, needs a window of
  rounds and a second way to catch up from outside it.
- **A member in a later round counts as having finished this one.** Without that, those left behind wait for
  votes that nobody repeats. With the rule removed, 9 of 1,000 random runs fail.
- **No timeout runs until a quorum has reached the step.** A minority that wants a decision never votes and never
  writes. It repeats an 8-byte status every 4 s, and a partition without a quorum does not lengthen any timeout.
- **A quorum of prevotes for nothing ends the round at once**, since no polka is then possible. The more usual
  shortcut, on a quorum of precommits for nothing, lets the next leader start before it hears of a late lock.
- **The lock stays apart from the best polka.** Making them one is tempting, and safe. But a liar could then keep
  a polka back and show it just before each honest proposal, spoiling every round. `TestAnOldPolkaIsNotALock`
  holds the line.
- **The leader's prevote is its proposal**, and votes for nothing are not signed. That leaves one kind of message
  and one kind of signature.
- **A decided member keeps telling the others.** Two honest members and a liar can decide while the fourth hears
  nothing, and the link then needs the fourth's signature.

## Measured

These are from before [votes went to one collector](cheap-handovers.md). With no faults that takes two more hops, and under 200 messages.

With 25 members on a simulated network of 20 ms each way, and 100 ms for a leader to gather its value:

| Case | Result |
|---|---|
| No faults | decided everywhere in 160 ms, with 2,024 messages in all |
| CPU for that, real signatures, one core of a shared EPYC | 22 to 24 ms for all 25 together (they share one cache of keys) |
| 8 silent leaders in a row | 19.98 s |
| The same, known to be down (`Absent`) | 0.48 s |
| After a 5-minute partition with no quorum on either side | 3.66 s from healing |

The last figure depends on where in the 4 s between repeats the healing falls. Timeouts stop growing at 5 s, so
a network on which a proposal takes longer than that to gather and deliver will not decide.

`TestChaos` ran 30,000 seeds (`-seeds 30000`) with rosters of 2 to 10, a third hostile, up to 70% loss,
partitions, and crashes before and after each write. The hostile members were twins, or a coalition that told
4.07 million lies. No run had two decisions or a double vote. The slowest recovery after healing took 11.9 s.
`make test` runs the first 1,000.

## What went wrong

**The random test could not see a missing lock.** Twelve bugs were planted by hand in the real code. Scripted
tests caught all twelve, but with locking removed altogether all 1,000 random runs still passed. Random loss
almost never lets one member decide while the rest stay ignorant for a whole round. The coalition now picks a
favourite, helps it alone to decide, and hides its precommits.

| Planted bug | Failing runs of 1,000, before | After |
|---|---|---|
| No lock | 0 | 78 |
| Lock forgotten on restart | 0 | 54 |
| Votes forgotten on restart | 624 | 666 |
| Tally one short of a quorum | 126 | 125 |
| Certificate one short of a quorum | 9 | 26 |
| `Valid` not asked | 5 | 6 |
| Status never repeated | 293 | 367 |
| Later rounds not counted | 12 | 9 |
| Polka not proposed again | 76 | 60 |
| Stragglers not answered | 75 | 79 |
| Any polka opens a lock | 0 | 0 |
| Precommit on an earlier round's polka | 1 | 0 |

The last two are still caught only by scripts, and in the model.

**A limit on answers could have starved a straggler.** At first every answer to a member was limited to one in
250 ms. A straggler could be told the decision without its value, ask for the value at once, be refused, and
repeat that for ever. This was found by reading, before the first commit. Now only answers with a value count.

## The models

Spin was the first thought. A breadth-first search in Go was written instead: it needs no compiler or package
besides Go, can ask the real `chain` code which links are legal, and checks "from every state it can still
finish" by one walk backwards. Spin was not run, so there is no comparison. The price is no partial-order
reduction. Agreement over three rounds with crashes has 15.6 million states, so `make test` searches two smaller
cuts of it. Handover first had 9.9 million states. Forgetting who signed once a certificate is settled, and
letting nodes learn of messages only once active, helped bring it to 1.1 million. `model/README.md` has the counts.

The handover model corrected two guesses.

1. **A member may not silently skip a key.** The first version let a member give up on a key once it was active
   under the next. The search found a deadlock in 7 moves. Member c misses key 1, and activates under key 2 from
   a, b and the liar. The liar falls silent. Now a and b need a sealed quorum of key 1, which lacks c, or two
   activated members, and there is only c.
2. **Sealing without having activated is safe.** It was planted as a flaw, and all claims held. The link needed a
   quorum of activated voters, and that shares an honest member with any sealed quorum. What is unsafe is
   *voting* without having activated, which loses a certified message in 10 moves.

So the simple cure for the first is what the design already said: a member that merely sees the link seals and
reports too.
