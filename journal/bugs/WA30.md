# WA30. While the anchors are down, `send --confirm` and `await` say that no answer came, though one has

State: open.

**Found by.** An independent test of the commands, on real processes, in 2 of 2 runs.

**How it showed.** The only anchor was down. A confirmation and a reply came, with receipts. `send` and `await` exited with 3, while `recv` printed both.

**Cause.** This is from reading the code. `waiting.wait` opens a client with no state, which needs the anchors. It reports that client's trouble as "none came".

**Fix.** None has been tried. One idea: start the wait from the keys that `send` has, and say "none came" only after reading the mailbox to its end.

**Test.** `TestOpenBugs/WA30` is expected to fail. `make open-bugs ONLY=WA30` runs [its script](../../internal/livetest/openbugs/scripts/wa30.py).
