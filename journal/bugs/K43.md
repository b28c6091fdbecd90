# K43. A node can be sent a link that it has, when copies cross in flight or its leader passes one on

State: open.

**Found by.** The review of 273faac, among what that build's documents and tests already admitted.

**How it showed.** When a section yields, each of its members sends the link to each member of the sibling, so nearly all copies come to a node that has just had one. Of the links between honest nodes in 40 seeds of the campaign, 11,275 had been held for under a second, and 40 that a leader passed on to its members for longer. The simulator's check of the fifth promise also failed in one seed of some 900 with `--turmoil`, for a link in a `Tell`, and in one of 30 with restores, for a link in a `Release`. On an unfinished build, one plain seed also had a client sent a link that it had said it knew, just after a merge. None of the causes was found, and the last two no longer show at their seeds. [Later campaigns](../test-runs.md#open-failures) have failed in the same ways now and then. Seed 900457 at de02cb6d was traced to the `Release` in which a leader passes on new links.
A client's case has been traced too. It holds a page of real links from its expired key, and then takes a base. `compareBranches` fetches the rest of the chain, whose last page runs on past the base. [CW2](CW2.md) removed one way to get that first page.

**Cause.** A sender cannot tell a lost answer from a slow one, and P4 makes an asker ask again and ask several. Links that mail is waiting for are pushed, to save a round trip. A leader does not know what each member holds.

**Fix.** Copies that cross cannot be avoided without waiting on one sender, who may be dead. The pushed ones could be named and then fetched, for a round trip each, which was not tried. [LE6](LE6.md), [LE7](LE7.md), [TS1](TS1.md) and [TS3](TS3.md) removed the other kinds.

**A further case.** At 0c842e29, seed 1126 of `sim --users` fails P5. A newcomer knows the newest key of one half of a merge, and asks about an address in the other half. The answer repeats the link to the key that it has named. The cause was not traced.

**A client that compares branches.** A client that holds an unproved link, and then takes a base beyond it, asks for the skipped chain (`compareBranches`, in both clients). A request cannot say where the answer is to end. So the answer repeats the links that came after the base, of which a table allows eight. The check of P5 misses that on the first page, since the client asks at the very moment at which it learns those links. It would see a later page. That fits one failure of `TestFullMachines/ForgersAndJoins`, whose stale clients are offered forks across 200 links, but that run was not replayed. A fix needs a field in `Prove` for the last key that is wanted.

**Test.** `TestNoLinkComesTwiceInAMerge` and `TestAClientThatComparesBranchesGetsNoLinkTwice`, in the simulator, are expected to fail.

**Cost.** None.

**Known issue.** A node, and very rarely a client, is sometimes sent a link that it already has, nearly always one that came within the last second. That costs only bandwidth.
