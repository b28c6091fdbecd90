# HG105. The chat example stops sending at a line of over 64 KiB

State: fixed.

**Found by.** An independent test of the gateway.

**How it showed.** By reading the code.

**Cause.** Its scanner ended, and nothing read the error.

**Fix.** Such a line is refused, and the chat goes on.

**Test.** `TestAChatKeepsWhatWasTypedDuringAnOutage`.

**Cost.** None.
