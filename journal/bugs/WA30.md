# WA30. While the anchors are down, `send --confirm` and `await` say that no answer came, though one has

State: fixed.

**Found by.** An independent test of the commands, on real processes, in 2 of 2 runs.

**How it showed.** The only anchor was down. A confirmation and a reply came, with receipts. `send` and `await` exited with 3, while `recv` printed both.

**Cause.** A wait keeps no state, so that it holds up no other command, and a client with no state needs the anchors. Any wait that ran out of time said that no answer came.

**Fix.** Each command that finds its section saves the key and the census, and a wait starts from those while that key lives. State of the wait's own would not do, since the first wait has none.
A wait whose time is up drains once more. It says that none came only on a quorum's word, and otherwise gives its trouble. It exits with 3 either way, since the message must not be sent again.

**Test.** `TestOpenBugs/WA30`.

**Cost.** One small write for each key of the section. A wait that gets no answer takes up to 3 s longer.
