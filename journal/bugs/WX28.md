# WX28. After `--key-log 2`, a delivered key's receipt, reply and confirmation got 409

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** All three said that the message was pending, for every older key.

**Cause.** A delivery counted only once the present log had it.

**Fix.** A record from before the present log needs no entry there. These calls also take the journal's word that a log has had the receipt.

**Test.** `TestAStartWritesBackTheKeysOfItsOwnLogAlone`.

**Cost.** A GET no longer copies an older key into the new log.
