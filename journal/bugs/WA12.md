# WA12. A gateway said "no reply yet" about a reply that it had read

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Its program took a small reply, and then one of 5 MB to another message. The first then got 204 for ever.

**Cause.** An acknowledged reply was only in a cache of 8 MiB.

**Fix.** The journal keeps each key's first reply until the key is deleted. Of a reply over 64,000 bytes it keeps the description, and answers 410 once that has left the mailbox.
A copy that knows a key only from the log still has just the cache and the mailbox.

**Test.** `TestApplications/a_gateway_knows_of_replies_that_its_program_has_taken`.

**Cost.** A sync and some disk for each reply.
