# SR2. A restored gateway did not know the keys for which the network had no room

State: fixed. It was left by K11.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** With mailboxes of 1 MiB, a gateway took 4,000 long keys and then lost its disk. It no longer knew the oldest.

**Cause.** The log of its keys is a mailbox. When that was full, the oldest letters gave way. Of deleted keys it kept the last 32,768, and nothing said that there had been more.

**Fix.** The gateway refuses, and no longer forgets. A letter is acknowledged only once later ones have all of it that is needed. That takes room, so the log keeps a reserve of old letters that it could do without, and those give way when the mailbox refuses.
While the keys then take over half of what it held, new ones get 429, and those that had a 202 wait. Outcomes and deletions go on, and an entry has room for its receipt from the start.
Posts and deletions have stamps. Before old deletions leave the log, it gets a horizon that is later than all of them. A post from before that whose key the log lacks is `unknown`, and is not sent, as in [BI8](BI8.md). A running copy that sees the horizon move reads the log from its start.

**Test.** The log now has terms, so the tests of the old mechanism went. `TestApplications/a_gateway_outgrows_its_mailbox` and `TestRoom` demand the outcome.

**Cost.** The log and the journal have new formats. A gateway holds about half as many keys, and one whose callers never delete stops in the end. So does one whose log is refused because its section is flooded, for at least a minute.
An entry takes 96 bytes more until it has its receipt, and the reserve is at least 256 KiB. A backup's unsent posts are `unknown` if 32,768 deletions have followed them, or fewer in a full mailbox.

**Tries that failed.** At first a key whose deletion had left the log counted its uses from 0 again. A copy that still had the deletion in memory ranked that higher, and so took the key for free. Uses now count from the horizon.
