# OR3. A clock that was ahead leaves later clients without an order between them

State: fixed, as [KN6](KN6.md).

**Found by.** A review of [ranks from a clock](../polls.md).

**How it showed.** An earlier message was ranked an hour ahead. One client sent 1, whose receipt was slow. Another had its receipt for 2. The first then sent 3, and they were read as 1, 3, 2. No node lied.

**Cause.** Ranks stand still at each client's floor until its clock passes that, and the later client has the higher floor. Members refuse a low rank only if its stream is idle.

**Why it is a limit.** Take a client whose stream is busy, and which opened before the fast clock was used. It hears nothing between another client's receipt and its own next message. So it signs the same bytes as if it had sent first, and had its receipt before the other began.
The other client is open too, asks nobody, and also signs the same bytes in both runs. Only a section can tell the runs apart, and for that the two streams need [an agreed order](../polls.md).

**Tried,** by argument, and not by the author of the ranks.

| Idea | Why not |
|---|---|
| A client that is behind the floor runs slowly from there, to meet its clock at the next whole ten seconds | All that open after the fast clock then share one line, which orders the case above. One that opened before it is still behind them, and now for longer. |
| An era above the time, raised by whoever finds a rank ahead | A clock that is 100 ms slow raises it, and a busy client then stays in the old era for good. |
| Voters refuse a low rank, as for [OR2](OR2.md) | There the rank is right, and the message only waits. Here it must be signed again, and a liar serves the first signature. |
| The certificate names the rank to follow | A message is certified again after each handover, so a liar could move it behind later mail. |
| Receipts tell a busy client the top rank | Its next message may have left before the next receipt. |

**Test.** `TestClientsThatAreOpenTogether` shows that each client keeps its own order, and that nothing is lost or repeated.
