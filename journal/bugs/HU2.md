# HU2. A member that had its section's key but no fellow's present address never caught up

State: fixed.

**Found by.** A developer who was hunting for new bugs with long absences and storms of random faults.

**How it showed.** An anchor came back with a disk that was older than a key lives, and all whom that disk listed had gone. A checkpoint gave it the present key. It stayed `catching-up` and knew no members, though they kept greeting it.

**Cause.** It asked a member that greeted it for the census only if it knew no address at all in that section. It knew the old ones.

**Fix.** It asks whenever it lacks the present key's census.

**Test.** `TestAMemberThatKnowsNoFellowsAddressAsksThoseThatGreetIt`.

**Cost.** A node that is still fetching a new census may ask each member that greets it meanwhile, once.

**Attacked.** A tester of the operator's tools found the same bug independently, in a build without this fix: a network's only anchor lost `store/`, and stayed without a census after `checkpoint`. With the fix that script's anchor is ready in 10 s.
