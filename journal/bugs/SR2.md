# SR2. A restored gateway does not know the keys for which the network had no room

State: open. It is what is left of K11.

**How it showed.** With mailboxes of 1 MiB, a gateway took 4,000 long keys and then lost its disk. It no longer knew the oldest.

**Cause.** The log of its keys is a mailbox. When that is full, the oldest letters give way, and the gateway logs a warning. Of deleted keys it keeps the last 32,768.

**Fix.** None is possible in bounded room while a gateway takes any number of keys, since each must leave a trace. It could stop in place of forgetting. But then a caller that never deletes, or a stranger who floods that mailbox, would stop a gateway whose disk is sound, and even a deletion needs room.

**Test.** `TestApplications/a_gateway_outgrows_its_mailbox`, in `internal/livetest`, which is expected to fail.

**Known issue.** If a gateway is restored from a backup, a key that was first used after that backup can still make a second message if about a million undeleted keys have followed it, or fewer while its section is flooded. So can a message that the backup had yet to send, if 32,768 keys were deleted after its own.
