# KN6. A wrong clock reorders the messages of two clients of one sender

State: open.

**Found by.** A review of the limits against the third promise. [OR3](OR3.md) had been closed as a limit, with no fix.

**How it showed.** An earlier client's clock was an hour ahead. Two later clients sent 1, 2 and 3, with 3 after the receipt for 2. They were read as 1, 3, 2.

**Cause.** The order between streams rests on ranks, which come from the senders' clocks. With one hostile member a slow clock does the same ([OR2](OR2.md)), and so can two ranks that tie. Those two have no expected failure.

**Fix.** None has been built. OR3 has five ideas that fail on paper. [An order that the section agrees](../polls.md) would work, and costs a round for each message.

**Test.** `TestClientsThatAreOpenTogether`, in `client`, has its expected failure again.
