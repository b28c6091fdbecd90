# SY3. `checkpoint` revives no section whose last key is held by a third of its members or fewer

State: fixed.

**Found by.** The developer who was fixing [SY2](SY2.md), with that tester's run on real processes.

**How it showed.** Seven of ten members renewed their key while three were cut off, and the network stopped until it had expired. Four of the seven came back with old or empty disks. The three that held the new key and the seven that held its parent waited for each other, and `checkpoint` signed nothing for them.

**Cause.** It signed a named node's present key only if over a third of the section reported that key too.

**Fix.** With `--few`, a member that holds an earlier and older key, has agreed on no successor and knows of no fork counts for a key that a named node holds. Without it the rule is as it was, and the command's hint names it.

**Test.** `TestAKeyThatFewRememberIsGivenToThoseWhoAreBehind`, in `internal/checkpoint`, and `TestCheckpointOffersAKeyThatFewRememberOnlyIfItIsTold`, in `cmd/lanternet`.

**Cost.** The operator has to name a node that holds the latest key, and to say that its word is enough.

**Tries that failed.** At first the rule held without a flag, and went by generations alone. A tester forked a section, and the command then signed a key that one node held against its whole live section, five times in five. That broke promise 71.

**Attacked.** With `--few`, a tester's three outages were revived, and in two forks the lone key was not signed.

**Test checked.** The first fails without the rule, and if it holds unasked. It does not reach the flag, so the second was added, which fails in both ways too.
