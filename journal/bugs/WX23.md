# WX23. A key that was withdrawn in an outage never reached the key log

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** The gateway restarted before the outage ended. After a later loss of state, a repeated post sent the message.

**Cause.** The deletion waited only in memory, and a start wrote only those of keys that the log had.

**Fix.** That of [WX22](WX22.md): a start writes all of the journal's deletions that the log lacks.

**Test.** `TestAStartWritesBackTheKeysOfItsOwnLogAlone`.

**Cost.** See there.
