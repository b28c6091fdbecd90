# GW1. Two strangers' letters on which a webhook hangs slow all other mail to a trickle

State: fixed. It is what was left of CL13.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** The webhook took 30 s to fail on a letter of each of two strangers. Of a friend's hundred letters, one or two came in a minute, for as long as the two were in the mailbox.

**Cause.** Letters are posted one at a time, and senders took equal turns, however long each turn was. The pause after a failure is at most 30 s, so one of the two was always due.

**Fix.** After a failure, no letter that has failed is tried again until the others have had as much time as that call took.

**Test.** `TestLettersOnWhichAWebhookHangsDelayOthersOnlyOnce`, in `internal/gateway`.

**Cost.** A letter that failed can wait up to 30 s longer. Other mail still waits for the call that is under way, and for each new sender's first one, since an application is promised one call at a time.
