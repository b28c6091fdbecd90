# Joins, storms of handovers, and wrong clocks

**A newcomer signs its whole request, and a proof of work admits once. One rule says when to hand over. A node undoes a jump of its clock that nothing has confirmed,
and a member that says for ten minutes that it cannot sign is evicted.** This holds, but [tickets](tickets.md) have replaced the proof of work.

## The holes, and why the tests missed them

A review found all four with running code. Each is now a test that fails on bfa52d6.

| Hole | Why 10,000 seeds missed it |
|---|---|
| A leader could rewrite a newcomer's endpoints and place. | The forger made up evidence, but never altered a true request. No check compared a listing with what the node had asked for. |
| A stranger drove 783 handovers in ten minutes, with four proofs of work. | Every attacker started with a seat. A storm breaks no promise, and nothing counted handovers. |
| A clock that was eight hours fast for 30 s disabled its node for 64 hours (calculated). | Simulated clocks stayed within the skew, since that is the assumption. |
| That node kept its seat, because it answered probes. Nine of them stopped the section. | Every honest node that could not sign was also down or cut off. |

## The storm

`TestAStrangerPaysForTheHandoversThatItCauses`: handovers in ten minutes, in a section of 25, with `batch` at zero unless it says otherwise.

| The stranger | Before | After |
|---|---|---|
| Joins and leaves "urgently" with one ticket | 110 | 2 |
| With four tickets | 779 | 5 |
| Knocks at only 12 members, so that most leaders propose a bare renewal | 121 | 5, or 7 if those are the last in line to lead |
| Does new work each time, on four identities | 759, for 796 proofs | 57, for 82 |
| The same, with `batch` at ten minutes | | 17, for 26 |

The third row was not in the review. It needs no admission at all, so spending the ticket would not have stopped it. A member therefore also gives up on a ticket
four minutes after it first saw it, plus `batch`, by when an honest newcomer has drawn another.

| Option | |
|---|---|
| Only make urgent leavers respect a key's ten seconds of rest | Bounds the rate at 60, but for ever, on one proof of work. |
| List spent tickets in the census | Survives restarts, but every key would carry hours of them. Not built. |
| **Members remember tickets, and over a third must vouch for each join** | Chosen. They vouched already for the key that was worked on, so a proposal has no new part. |

The price is that an evicted node works again and gets a new place. One that was admitted and evicted without ever learning of it knocks in vain until it draws another, for two minutes plus `batch`.

A notice of leaving names its place, which now never recurs, and that is what stops a replay. Binding it to the section's key would have been simpler to argue,
but a notice must outlive keys: one that forces a merge has to cost its author a seat.

## One rule for when to hand over

There were four waits: `pause`, `rest`, `respite` and `mustEvict`. `internal/protocol/membership/schedule.go` now ranks the section's need, and turns that into a time.

| Need | Waits |
|---|---|
| A merge, a split, a second eviction, or any change with under 20 members answering | Not at all |
| A leaver, urgent or not, or eight newcomers | Until the key is ten seconds old |
| Other joins, the seating of reserves, and one eviction | From half of `batch` to all of it, by the key's lot |

A need that the last handover failed to meet backs off, as before, but a greater need no longer waits on that account.
`respite`, which waited up to 20 s under lag, and the 30 to 120 s for which two silent members were spared, are gone, and no test noticed.
**Lab networks have `batch` at zero, so they now spread no evictions at all.** That has not been run at scale.

A waiting newcomer knocks every 12 s and not every 2. Otherwise its knocks would cost 7,500 frames (calculated), which is twice the handover that they save.

## The clock

A node's time never ran backwards, so that an expired key stayed expired. It cannot refuse a jump forward, since that looks just like waking from sleep.

| Option | |
|---|---|
| Give the time back faster | Timers slow down in proportion, and a key revives all the same. |
| Go back when over a third of the members say so | They are the members of a key that has expired by this node's clock, so all may be hostile. |
| **Keep a second time that makes no jumps, and go back as far as that** | Chosen. It advances as the node sees time pass, and to its section key's birth, less the skew. |

What is lost is small: a node that slept past its key's expiry, and whose clock is set back before it hears of a newer key, takes the old one for live. So did one whose clock was wrong when it woke.

At first a gap between two turns counted as time seen to pass, up to 10 s of it. So each jump that was undone left the node up to 10 s ahead, which it took 80 s to give back.
That is nothing against a skew of five minutes, but the simulator also draws 4 s, and there two such members stopped a besieged section (seed 2734). Next a gap that was longer than a node ever sleeps counted for nothing, as a downtime does.
That was [got round](#what-got-round-the-fixes) too. The driver now compares the wall clock with the monotonic one, and tells the machine of each step, so the machine no longer guesses.

Going back restarts the machine in place from its store. Moving the timers alone would leave every remembered time in the future.

## Members that cannot sign

Counting missing votes would catch liars too, but coordinators choose who is asked, so a hostile one could frame anyone. Only a member's own word counts.
A restarted member needs a quorum to catch up, which a hostile third and one more fault can deny it. So it already calls itself able once it has synced with over a third,
and any quorum that could report it holds that many honest members.

A member may also say that it can sign and be wrong. The roll call for reserves asks for a Ready, and members cannot give those on demand, since a quorum of them seals the key. So a member whose
Ready a handover lacked is asked, by each other member, for a signature that promises nothing. It gives that whenever it calls itself able, so the same argument holds, and a leader that leaves out its Ready
costs it 24 signatures. Calling everyone all the time would find such a member an hour sooner, but would give an idle section 600 signatures to make and check each time.

A liar can answer the roll call and sign nothing else. So members also remember under which leaders a fellow's Ready was lacking, and report it once those are over a third of the roster and a `lifetime` has passed with no handover that had it.

| Option | Verdict |
|---|---|
| Make the roll call a real round, or ask for a real Ready | A liar can tell those from the ones that matter, by who asks or by when, and answers only the former. |
| Count the attestations that name it | Coordinators ask the nearest 19, so an honest member far away is in none. |
| Count handovers in a row | A hostile third can lead several in a row. |
| **Count their different leaders, in first rounds only** | Chosen. A later round may repeat a hostile leader's proposal. It needs no message, and eight of 25 went after 10 handovers. |

That rested on an honest leader getting every honest Ready, and a review showed that it does not. A member that keeps its `Level` from another makes that one keep back its Ready, and the leader goes on without.
If hostile leaders then left it out for a `lifetime`, it lost its seat (`TestOneMemberCannotHaveAnHonestOneEvictedByMakingItLate`). A member that all have called waits for nobody, so only the handovers after that now count.

Silent attackers then came back as reserves, and showed an older fault (seed 125). A member that had found a reserve unready wanted a merge, and so stopped calling it and forgot its count.
The members never reported it at the same time, and a leaver waited for good. The roll call now goes on while a merge is wanted.

This finds members that are broken or idle. It cannot find one that does all its work until another has failed, and nothing can. That is why progress assumes a quorum that is both up and honest.

## Wrong guesses

- **That batching would hold a paying stranger to a handover or two.** Each leaver's handover takes the waiting joins along, so it went on for 17. The proofs of work are the bound, and batching only a saving.
- **That the saved clock survived a crash.** Nothing synced it on a node that was cut off, and on bfa52d6 an expired key came back in 12 runs of 20. It is now synced once in each skew.
- **That a new network parameter would change no other test.** It changes the network's identity, and so every draw. The test of a silent third then met a relay that left a working hop for a silent one,
  and took 1.5 s against a limit of 1.2. A relay that has lately been asked after a packet now questions any hop that has never served. The worst of 16 seeds was 1.3 s on bfa52d6, and the worst of 32 is now 1.1.

## What got round the fixes

Somebody who wrote none of them then attacked each with running code.

- **A clock that is only 20 minutes fast.** The member's key is live, so it says that it can sign, but it refuses the birth of every successor. Nine such kept their seats.
  A probe already bears its sender's time, so that now counts as the member's own word too. That alone was not enough: the node worked for a new place, and was seated again 21 s later.
  A knock now comes with the newcomer's time as well.
- **The simulator's silent attacker did not lie about being able**, so it was evicted after ten minutes and no long run had a silent third. It lies now.
  Eight such members of 25 do not slow a section for long: the slowest receipt took 1.3 s at first and then 0.14 s, against 0.16 s without them. But they use up all its slack.
  An honest member could not leave, a restart of 20 s held mail for 21, and one crash stopped the section for good. That is [K24](bugs/K24.md).
- **Sixty-four tickets fill a section's door**, though their endpoints never answer. A newcomer waited four minutes, until they ran out, where it had waited none. Such candidates now give way ([HA8](bugs/HA8.md)).
- **An old Join passed for an heir's.** A leader could list a node of the absorbed section at the endpoints of any Join that it had ever signed, which somebody else may have by now.
  An heir's request needs no work, so its nonce now holds the first 64 bits of its section's pledge. The reverse replay failed, since members vouch for the digest of the request at their door.
- **A clock that goes wrong in steps of 8 s.** Each passed for time that had elapsed. After half a minute of them the node was over half an hour ahead (calculated), though its clock was right again, and it was evicted.
  It was the same when the clock only went to and fro, and was never more than 8 s out. The tests had made only single steps, or steps of an hour. No bound on the gap between turns can tell a step from a sleep,
  so the input `ClockSet` replaces that bound. It has run in the simulator, and not yet on a machine whose clock was really set.
- **A client whose clock jumps by five and a half hours** still holds a live key of its own section, so it did not go back, and refused any other section's key that was over half an hour old.
  It now [asks the anchors](unchecked-proofs.md#a-clients-clock) whether its clock is right.
- A member whose Ready no leader got kept its seat by the roll call, and lost it if it answered with another's signature or one for the last key.
- Keys of small or mixed order, and every second spelling of a point, were refused alike in Go and TypeScript. A key's negative is sound, and a summed signature names its signers for that reason.
- A spent ticket admitted once more after two members of four had restarted, and not after one had. Two members who ignored 12 of their fellows caused at most 10 handovers in ten minutes.
