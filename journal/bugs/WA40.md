# WA40. A block or discard beside a running `recv` fails that machine's next drain

State: open.

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** `recv` was behind when `mailbox --block` ran on its machine. The next drain exited with 1, for 20 messages that "went without coming here". 626e01b6 exits with 0, so ccbd9406 brought this.

**Cause.** This is from reading the code. `excuseMissed` leaves a running reader out, as if it had had that mail.

**Fix.** None has been tried. One idea: have `mailbox` note what it discarded, and let each reader work out its own share.

**Test.** `TestOpenBugs/WA40` is expected to fail. `make open-bugs ONLY=WA40` runs [its script](../../internal/livetest/openbugs/scripts/wa40.py).
