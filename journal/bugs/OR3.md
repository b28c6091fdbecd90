# OR3. A clock that was ahead leaves later clients without an order between them

State: open.

**Found by.** A review of [ranks from a clock](../polls.md).

**How it showed.** An earlier message was ranked an hour ahead. One client sent 1, whose receipt was slow. Another had its receipt for 2. The first then sent 3, and they were read as 1, 3, 2. No node lied.

**Cause.** Ranks stand still at each client's floor until its clock passes that, and the later client has the higher floor. Members refuse a low rank only if its stream is idle.

**Known issue.** After a client's clock has been ahead, and until real time has caught up, a client whose stream is busy can be read before mail for which another had a receipt earlier, though their own clocks agree. Nothing is lost or repeated.

**Test.** `TestClientsThatAreOpenTogether`, which is expected to fail.
