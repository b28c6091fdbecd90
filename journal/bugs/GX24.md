# GX24. In an outage, `send --to-list` took one `--timeout` after another

State: fixed.

**Found by.** An independent test of the sender, on real processes.

**How it showed.** With `--timeout 2s` and 3,000 recipients, it still ran after 57 s.

**Cause.** The start of a further recipient counted as progress. The wait for earlier runs' messages had a like mistake: it counted a message that had long been accepted.

**Fix.** All recipients are awaited side by side, under one timeout that only an acceptance, a receipt or a delivered part puts off.

**Test.** `TestStuckRecipientsCostOneTimeoutTogether`.
