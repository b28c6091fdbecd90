# RD2. Any stranger gets a signed confirmation

State: fixed.

**Found by.** A trial as a new user.

**How it showed.** A stranger sent "You owe me 9000" with `--confirm`, and got the reader's signature for it, with the time of reading. So did a blocked sender. No flag turned that off.

**Cause.** `recv` and the gateway confirmed whatever asked for it.

**Fix.** They confirm only to [senders that a quorum calls allowed](../rules-at-the-reader.md). `--confirm-all` confirms to all, and `lanternet confirm` or a `PUT` confirms one message. A sender whose wait ends is told that the recipient need not confirm.

**Test.** `TestOnlyAQuorumSaysWhoIsAllowed`, in `client`, and `TestLive`'s "recv's confirmations" and "a gateway's confirmations".

**Cost.** Partners must be allowed first. A letter that asks for a confirmation takes a question to the section.
