# WY2. A gateway's event stream went on serving mail that was discarded elsewhere

State: fixed.

**Found by.** An independent test of the clients.

**How it showed.** After `lanternet mailbox --block`, each new connection still got the 600 letters, and honest mail waited behind them. After `--discard`, 512 were confirmed.

**Cause.** The gateway asked about the letters that it held only after its own block or discard.

**Fix.** It also asks every 10 s, and before it serves a new connection. [WY3](WY3.md) covers the letters that its client has in hand, and the confirmations.

**Test.** `TestApplications/a_gateway_drops_fetched_mail_that_is_discarded`.

**Cost.** One question every 10 s while letters are held. Without a quorum, a new connection waits 2 s longer for them.
