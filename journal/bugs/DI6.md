# DI6. Some signatures and claims left before the sync

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** By reading. No harm was shown.

**Cause.** Votes and shares for vouches, tables and checkpoints were sent at once, and so was the answer that tells a leaver that it may go.

**Fix.** They all wait for the disk, as does any greeting that answers a node outside the section. Greetings between fellows do not, since they measure round trips.

**Test.** `TestNoSignatureOrLeaveToGoIsSentBeforeTheSync`.

**Cost.** Each of those messages may take one sync longer.

**Attacked.** Only read, and no attack was run. The votes that the fix names wait for the disk. Other senders were not searched for.
