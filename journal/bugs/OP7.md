# OP7. A seed was ignored if it was a fellow, so a network that had moved whole stayed down

State: fixed. It came with the rule that a node dials its fellows only where its own census says.

**Found by.** A tester of the operator's tools, on real processes, six times in six.

**How it showed.** All nodes of a section moved, and were started with `--seed` as the manual says. Each waited for the others at their old endpoints. Likewise no newcomer could join a young network whose only anchor had moved.

**Cause.** While the key was live, its census overruled every other endpoint for a fellow, so that a captured neighbour could not name a middleman. That included the seeds and the network file.

**Fix.** Those two are the operator's word, and stand (`contact` in `core/core.go`).

**Test.** `TestAMemberDialsAFellowWhereItsSeedSays`. In the tester's runs seven nodes now found each other in 54 s, and the newcomer joined in 5 s.

**Cost.** A seed that is out of date costs a dial now and then, as it does for a node of another section.

**Attacked.** A tester tried it again on real processes, briefly, and it held.
