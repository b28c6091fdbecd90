# BF5. Sections that each need a node which has strayed between them wait for their operators

State: fixed. It was what was left of BF4.

**Found by.** Someone who was attacking other fixes.

**How it showed.** One member of each of two sections is wiped, keeps only its key, and is seated in the other before it is evicted. Then two more of the seven in each are wiped. Neither section can release its stray, and a node serves in one section at a time.

**Cause.** Members that have forgotten need the word of all the others (DX3), and a stray gave its word only by coming back. But all that it has to say is that it has forgotten too.

**Fix.** It says so from where it is (`Disown` in `membership/doubt.go`). It does that only if its disk has been listed at no other address, and so can hold nothing of that section. The others count it as one more empty disk, and wait for no ballots from it: it has no lock to show, and would be wary itself if it came back.
A section that needs the stray for its quorum still calls it back.

**Test.** `TestSectionsThatHaveSwappedStraysGoOn` and `TestANodeDisownsNoSeatThatItsDiskHasHeld`.

**Cost.** A byte in `Contents`. A stray that has moved a second time answers only by coming back, as before.

**Tries that failed.** Letting each section call the node back in its turn. Two strays then changed places for ever, and stopped both.

**Attacked.** A stray answered for its old seat beside two snapshots or hostile members, while the only holders of a receipt's mail were cut off. No drain ended early, and once the cut had healed the mail was there and the section went on.
