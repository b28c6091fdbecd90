# CH3. A member with nothing but its key says that it has left, if no fellow can reach it

State: open. It is what is left of DK4 and CH2.

**Found by.** The simulator, with `--turmoil`.

**How it showed.** A member has lost all but its key, is started, and gets SIGTERM. No fellow reaches it for half of `silence`. It says that it has left, and its section goes on listing it until it is evicted.

**Cause.** It cannot tell itself from a new node, which has no seat to give up.

**Fix.** None was built. No answer from outside can show that no section lists it, so it would have to wait for ever, and so would every new node that is stopped.

**Test.** `TestAMemberWithOnlyItsKeyThatHearsNobodyDoesNotSayThatItHasLeft`, which is expected to fail.

**Known issue.** A member that has lost everything but its key, or has a store from another section, and is told to leave while its section cannot reach it, says after 15 s that it has left. To its section that is a crash. Start it again if the section is short of members.
