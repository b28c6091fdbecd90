# SY3. `checkpoint` revives no section whose last key is held by a third of its members or fewer

State: fixed.

**Found by.** The developer who was fixing [SY2](SY2.md), with that tester's run on real processes.

**How it showed.** Seven of ten members renewed their key while three were cut off, and the network stopped until it had expired. Four of the seven came back with old or empty disks. The three that held the new key and the seven that held its parent waited for each other, and `checkpoint` signed nothing for them.

**Cause.** It signed a named node's present key only if over a third of the section reported that key too.

**Fix.** A member that holds an earlier key, and has agreed on no successor, counts for a key that a named node holds. A liar gains nothing, since it could report that key anyway. The rule for renewals is as it was.

**Test.** `TestAKeyThatFewRememberIsGivenToThoseWhoAreBehind`, in `internal/checkpoint`.

**Cost.** The operator has to name a node that holds the latest key. If a captured section has forked, and too few hold either branch, that node's word decides between them.
