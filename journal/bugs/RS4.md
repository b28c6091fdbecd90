# RS4. `send` and a `recv` that follows reported no refounding, and no fork

State: fixed.

**Found by.** A rescue on 54 real processes.

**How it showed.** Six senders and six readers ran through a refounding, and none printed a word of it.

**Cause.** The client logs those, and the commands gave it no log.

**Fix.** The commands print the client's warnings.

**Test.** `rescue.txtar`.

**Cost.** None.
